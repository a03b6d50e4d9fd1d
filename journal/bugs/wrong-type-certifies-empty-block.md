# The TypeScript client certified an empty block for a string

**Found by** an independent test of the TypeScript client.

**Symptom.** `postBlock` with a string, a `Blob`, a `DataView` or a promise returned a verified certificate of an empty block, and the sequence was final.
A `timeoutMs` of 2^31 or more, such as `Infinity`, failed every call after 1 ms with a retryable error.

**Cause.** The client trusted its declared types. `new Uint8Array(value)` reads a string as a length and any other object as an array, and the blob id came from that copy.
`setTimeout` fires at once for a delay that exceeds 31 bits. In the same family, a state root in place of the options dropped the precondition of a write,
and a certificate that had passed through JSON continued at sequence `"5" + 1n`.

**Fix.** `src/arguments.ts` checks every argument before a request. Buffers and views stand for their bytes, and other types throw a `TypeError`. The timer's delay is limited to 31 bits.

**Cost.** A JavaScript caller that passed an array of numbers as bytes, or a string as a sequence, must convert it.

**Test.** `clients/typescript/test/arguments.test.ts`.
