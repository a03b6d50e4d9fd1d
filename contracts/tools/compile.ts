/** Compiles src/, and writes each contract's ABI and creation code to dist/NAME.json. */

import { readFileSync, readdirSync, writeFileSync } from "node:fs";
import solc from "solc";

interface CompilerOutput {
  errors?: { formattedMessage: string }[];
  contracts: Record<
    string,
    Record<string, { abi: unknown; evm: { bytecode: { object: string } } }>
  >;
}

const SOURCE_DIRECTORY = new URL("../../src/", import.meta.url);
const CONTRACT_NAMES = ["CertdaSettlement", "CertdaVerifier", "DataContract"];

const paths = readdirSync(SOURCE_DIRECTORY, { encoding: "utf8", recursive: true });
const sources = paths
  .filter((path) => path.endsWith(".sol"))
  .map(
    (path) => [path, { content: readFileSync(new URL(path, SOURCE_DIRECTORY), "utf8") }] as const,
  );
const input = {
  language: "Solidity",
  sources: Object.fromEntries(sources),
  settings: {
    evmVersion: "prague",
    // The optimizer of the IR pipeline runs out of memory on the unrolled compression function.
    viaIR: false,
    // With 1,000,000 runs the verifier exceeds the code size limit of 24,576 bytes.
    optimizer: { enabled: true, runs: 100_000 },
    outputSelection: { "*": { "*": ["abi", "evm.bytecode.object"] } },
  },
};
const compileJson = solc.compile as (input: string) => string;
const { errors = [], contracts } = JSON.parse(compileJson(JSON.stringify(input))) as CompilerOutput;
// Warnings count as errors.
if (errors.length > 0) throw new Error(errors.map((error) => error.formattedMessage).join("\n"));

for (const name of CONTRACT_NAMES) {
  const contract = contracts[`${name}.sol`]?.[name];
  if (!contract) throw new Error(`${name}.sol has no contract ${name}`);
  const artifact = { abi: contract.abi, bytecode: `0x${contract.evm.bytecode.object}` };
  writeFileSync(new URL(`../${name}.json`, import.meta.url), JSON.stringify(artifact));
}
