/** `npm run generate`. */

import { writeFile } from "node:fs/promises";
import { COMPRESSION_SOURCE_PATH, generateCompressionSource } from "./compression-source.js";

await writeFile(COMPRESSION_SOURCE_PATH, await generateCompressionSource());
