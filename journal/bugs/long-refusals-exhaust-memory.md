# One validator's refusals took a gateway past its memory limit

**Found by** an independent test of the gateway.

**Symptom.** With a cause of 32 MiB in each refusal, and 300 apps waiting for a quorum, the gateway passed 4.6 GiB in 15 s.

**Cause.** A write, and a read's poll, keep each validator's refusal until they end. The text was shortened only when it was printed.

**Fix.** The connection pool cuts the text to 512 bytes before any caller gets it. The frame is still received whole, one at a time on each connection.

**Tests.** `a_caller_gets_only_the_start_of_a_long_refusal`.
