import { execFileSync } from "node:child_process";
import { chromium, type Browser } from "playwright-core";

/** `CHROMIUM_BINARY` overrides the one on `PATH`. */
export function launchBrowser(): Promise<Browser> {
  const executablePath =
    process.env.CHROMIUM_BINARY ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  return chromium.launch({ executablePath });
}
