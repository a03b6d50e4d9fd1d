# `verify-export` passed an export that was cut short

**Found by** a review of the documents, which admitted it.

**Cause.** The check compared the files with the manifest, and ignored other evidence. The manifest did not say what the replay had been asked for.

**Fix.** It now uses this evidence:

| Evidence | Exit code |
|---|---|
| The latest run's `end_sequence` is past the parts, and no replay holds the directory's lock: the run failed, was stopped or was killed | 3 |
| A sealed part that the manifest does not reach, as after a copy of a running export | 5 |
| A last header of an app that the manifest omits | 5 |
| The copy of an equivocation proof beside parts that lack it | 5 |

**What no offline check can show.** An export that is cut at sequence s, with its manifest edited to match, is what `--to s` writes. One without an app is what
`--app-id` runs write. One without an equivocation is what a run wrote before the validators had the proof. A signature of the exporter would not help, since the exporter is the party in doubt.
Only validators' signatures on "this is my head, and these are all apps" would, and the protocol has none.
Even those would be old by the time of the check. The premises are that the check reads only the files and the network file, and that an honest export passes.
An exporter can keep the honest export of yesterday, byte for byte, and present it today. The check has the same input on both days, and so gives the same result.

**So the check goes online.** `--compare-heads` asks a quorum for the apps, their heads and their equivocation proofs. [It also compares headers and expiries](comparison-trusts-the-export.md).
A live app is always ahead of its export, so `--max-lag` accepts missing states by their timestamps, which the exporter cannot choose. Without the option, the command says what it has not checked.
It is not the default, since an export must stay verifiable after its network has stopped.

**Independent review.** Agreed. Both premises are requirements, and the replay of yesterday's export defeats every offline check. Signed heads would show only the age of an export.

**Tests.** `*_comparison_with_the_heads*`, and `an_export_with_an_older_manifest_or_without_its_finding_fails`. `export_survives_repeated_kills_while_it_seals_parts` expected exit code 0 after each kill.
It now expects 3 until the last block, with the same kills and the same assertions on the range.
