# The advice for a post without a sequence could drop a block

**Found by** an independent test of the command line.

**Symptom.** State 0 was acknowledged. The next block was equal, and its post exited with 3 during an outage. The repeated command named state 0, and
offered `--sequence 0` for its certificate. The SDK's message and the changelog recommended that sequence for every retry. That post exits with 0, and adds no state.

**Cause.** The messages asked whether the call is a retry. The choice depends on whether the app has received the equal state's certificate for another block.

**Fix.** Both messages, the manual and the changelog state that rule. With too many states to search, the command line no longer asks for a sequence that the user never saw.

**Test.** `equal_content_without_a_sequence_names_the_options_for_a_retry_and_a_new_state`.
