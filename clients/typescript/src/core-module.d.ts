/** The WebAssembly module. scripts/build-core.js generates the file. */
export const MODULE_BASE64: string;
