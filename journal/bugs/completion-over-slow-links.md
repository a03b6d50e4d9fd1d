# A completion timed out on slow links, and an acknowledged blob was lost

An independent test of the core found it with four correct validators and 4 Mbit/s between them. A gateway crashed just after three of them had certified
a blob of 6 MiB. The blob was never completed, and two disk replacements lost it.

## Cause

A retrieval had 3 s plus the blob's size at 4 MiB/s, at every retry. Holders that were delivering became suspects, whose probe had 3 s for the same fragment.
After 60 s the vote no longer delayed the recovering validator.

## Fix

- A retrieval and a probe allow 256 KiB/s. Probes run in the background, so a poll's other blobs do not wait for them.
- A round of votes gets three times the retrieval's duration on top of its timeout.
- A voter keeps a fragment whose upload outlasted the vote window, under the rules and charges of a receipt. It signs nothing, and the retry needs no upload.
- A round that lacks a quorum of answers waits 6 s longer. A voter's own poll beside a silent peer took the round's whole timeout, which read as an outage.

A timeout on a lack of progress would need a count of each peer's received bytes. The transport counts a response when its header arrives.

## Cost

A liar that claims a blob and then stalls holds one of the four completions for 3 s plus 4 s for each MiB, instead of 0.25 s, before it becomes a suspect.

## Test

`a_large_hidden_blob_is_completed_over_slow_links`. Before the fix, the wiped validator was `ready` without the blob.
