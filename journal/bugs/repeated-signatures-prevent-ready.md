# An app that signed again every second kept every restarted validator from `ready`

**Found by** an independent test of the protocol, on 0.3.0, with any finite retention. One app signed its head again every second, or an invalid blob that only k validators held.
A restarted validator then waited for ever for its peers "to resolve their earlier votes", so no disk or operator could be replaced. The new test found a third kind, a repeated prepared intent.

**Rule.** What an app signs after an instant never delays the resolution of the votes before that instant. Two paths broke it.

- An attempt that only queued a proof, or lacked votes, selected the app's latest proposal for its retry. The certificate that had meanwhile been made never covered that one, and such an attempt is never given up.
- A renewal of a state counted from its first vote until it had no vote left, although each completion resolved all earlier ones.

**Fix.** A retry keeps its proposal, so a blob is resolved exactly as if the app had signed nothing later. Each outcome of a renewal advances the instant from which it counts.

**Cost.** None found.

**Test.** `repeating_apps.rs` of the simulation restarts a validator beside 14 apps for each of seven kinds of message, with valid and invalid encodings and different voters and holders. Three kinds failed before the fix.
