# A planned change of the writer key gave a final 403

**Found by** an independent test that followed the manual. A blob upload that spanned the gateway's scan got `key_replaced`, which apps do not retry. Under load, a block got it in 1 of 18 changes.

**Cause.** A request keeps the writer that it was authorized with. Blob requests were never preempted. Block requests were preempted only after the new writer had put its delegation in force.
A second gateway with the same new files would have refused until its own scan.

**Fix.** Before a gateway answers `key_replaced`, it waits for its next scan. If the app's directory has a later key, the answer is the retryable `preempted`.
The gateway does not repeat the request itself, because its token may have been replaced together with the key.

**Cost.** A final `key_replaced` takes up to two seconds longer.

**Test.** `a_gateway_whose_directory_has_the_next_key_gives_no_final_refusal`.
