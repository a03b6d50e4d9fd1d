/**
 * Compiles crates/certda-wasm, and embeds the module in dist/src/core-module.js. A JavaScript file
 * loads synchronously, and needs no configuration of a bundler or a web server.
 */

import { execFileSync } from "node:child_process";
import { mkdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";

const cargoOutput = execFileSync(
  "cargo",
  [
    "build",
    "--locked",
    "--package=certda-wasm",
    "--target=wasm32-unknown-unknown",
    "--profile=wasm",
    "--message-format=json-render-diagnostics",
  ],
  { encoding: "utf8", stdio: ["ignore", "pipe", "inherit"], maxBuffer: Infinity },
);
const modulePath = cargoOutput
  .trim()
  .split("\n")
  .flatMap((line) => JSON.parse(line).filenames ?? [])
  .findLast((path) => path.endsWith("certda_wasm.wasm"));
const outputDirectory = new URL("../dist/src/", import.meta.url);
// The package must not contain the output of a deleted source file.
rmSync(outputDirectory, { recursive: true, force: true });
mkdirSync(outputDirectory, { recursive: true });
writeFileSync(
  new URL("core-module.js", outputDirectory),
  `export const MODULE_BASE64 = "${readFileSync(modulePath, "base64")}";\n`,
);
