# `check-pending` omitted a hidden header, or hid its finding

**Found by** an independent reading of the auditor's tools.

**How it showed.** With one signer that denied its lock and one slow correct signer, the command listed nothing and exited with 0. Beside an unreadable block it exited with 3 or 4, although it had saved a finding. It also ignored `--app-dir`, so false reports could always delay it.

**Cause.** It required f + 1 locks among any quorum of answers. A certificate has only k correct signers, and f of them can be missing from a quorum.

**Fix.** A header is listed unless fewer than k validators have locked it, have passed it or are silent. Its app's signature is verified, since one lock can now suffice. A finding takes precedence over errors.

**Cost.** While validators are silent, a rival that cannot have a certificate may be listed, and an unreadable one takes the timeout.

**Test.** `a_hidden_header_is_listed_although_only_one_answer_has_its_lock`, and `a_finding_takes_precedence_over_an_unreadable_block`.
