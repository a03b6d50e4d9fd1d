# Certifying an invalid encoding on request

## Problem

The settlement contract needs the certificate of an invalid encoding, since checking the proof would cost over 160 million gas by calculation. Validators issued one only when a
fragment needed repair. An app that gave every validator its fragment was never certified as invalid. Auditors have no key, so the request has to be open to anyone.

## Options

| Option | |
|---|---|
| The auditor uploads the proof | A false report costs its sender as much as the validator. But anonymous frames are small, and 64 MiB from any address needs its own memory pool and slow-upload rules |
| A short witness: one chunk of k + 1 fragments | It does not always exist. The app can commit to a leaf whose fragment nobody has |
| Validators check every blob | k times the traffic of a write |
| **The auditor names the blob, and one validator reads it** | Chosen. It reuses the repairer's path. 32 bytes cause a download, so the rate needs a bound |

## Bounding the cost

- **False reports.** One check at a time, at 4 MiB/s, with each blob counted as at least 512 KiB. That is about a validator's nominal ingest. A plain rate limit would let
  the guilty app use up the budget, so reports queue in order, with one for each source. Remembering valid blobs does not help: the history has more than any cache.
- **True reports.** Each validator decodes from other fragments, and so finds another proof, which all validators download and store. An app could report its own invalid blob to
  everyone at once. Only f + 1 validators take a report, and they start one after another.

## Measurements

In the simulation, with 13 validators:

| Case | Result |
|---|---|
| One invalid blob of 512 KiB, reported to all at once | 1 decoding and 1 certificate. Without the staggered start, 5 validators certified it, since the existing deferral sees a rival only once it has proposed |
| The first f holders are silent or lie | Certified after 4 to 10 s, as the test asserts |
| 16 sources report valid blobs 800 times a second in all | At most 161 checks in 20 s. A true report to the same validator is certified within 3 s |
| A valid blob of 8 MiB, reported for 7 s | 4 checks |

On real processes (a debug build on one busy machine), `certda audit certify-invalid` took 0.56 to 0.65 s for 512 KiB on 100 validators, and 1.2 to 3.1 s for
64 MiB on 7, in three runs each. Each run caused one certification.

## What remains

The delay grows with an attacker's addresses. By calculation, 1,000 sources that name blobs of 64 MiB delay a report by 4.4 hours, and 16,384 keep it out. Uploading the proof would remove that.
Admitted apps now have a second queue, at the same rate, so an auditor with any app's directory waits only for other apps, whose number the admin decides. The effect of a report flood on the latency of writes was not measured.

## Why anonymous reports stay delayable

An upload of the proof was examined again, and not built. It does not remove the delay, and no other rule for anonymous senders does. The premises:

1. Telling a true report from a false one takes the whole blob. A short witness need not exist, since the app can put its wrong fragments on the f faulty validators, which withhold them.
2. A validator gives a bounded rate to such checks, or they would displace writes.
3. An attacker can run N senders that behave exactly as the auditor does until the check ends. A false upload is the k true fragments of a valid blob.

No order of service can then prefer the auditor, which waits for N / 2 checks on average. A price for each report only sets the attacker's cost. With uploads that is, by calculation, 4 MiB/s for each of the f + 1 holders, or 1.1 Gbit/s at 100 validators: one rented server.
In return, anonymous connections would need frames of 64 MiB and memory for them. A proof of work favors the attacker more, by the ratio of a GPU to a core. Remembering valid blobs fails on a long history, as above.

So the auditor needs an identity whose number is bounded, and an app's grant is one. The manual's procedure now includes `--app-dir`, which `check-pending` used to ignore.

An independent review agreed: under the three premises, the delay grows with the number of senders. It also tried a queue for each reported blob's app, with a stored mark for each valid blob. That bounds the delay, but only if validators can check blobs as fast as all apps write them, at 51 MB/s each under the nominal load, which premise 2 excludes. The argument covers a delay, and not the refusal at 16,384 sources, for which the attacker needs no bandwidth today. With `--app-dir`, the certificate was obtained beside a paused validator.

## A prototype of the upload

The argument above was then tested with [a prototype](../experiments/uploaded-proofs) of the upload's best case, which drops premise 2: a validator decodes each upload at once, so only its link limits a flood.
The simulation had 13 validators with links of 100 Mbit/s and blobs of 512 KiB. Each source repeated a false report or upload at all f + 1 holders, a second after each response. The table has the time to the certificate, from one run each.

| False sources | The auditor names the blob | The auditor uploads the proof |
|---|---|---|
| 0 | 0.6 s | 0.5 s |
| 96 | 11.6 s | 2.5 s |
| 384 | 48 s | 14.8 s |

The upload would pass the known issue's test, whose limit is 5 s at 96 sources, but it leaves the cause: the delay still grows with the sources. Its gain of 3 to 5 times is about the ratio of the link's 12.5 MB/s to the 4 MiB/s that checks get today.
So it comes from giving anonymous senders the validator's whole downlink, which writes need. The guilty app also chooses the blob's size. By calculation, 384 uploads of 64 MiB take 34 minutes on that link, and 24 GiB of memory unless they take turns.
The upload was therefore not adopted, and the bug stays open for auditors without `--app-dir`.
