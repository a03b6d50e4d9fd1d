# Where the product differs from the starting design

The design was checked against AVID-M as the DispersedLedger abstract and Espresso's API documentation
describe it: Merkle-committed Reed-Solomon fragments, and a reader that re-encodes and compares the
root. AVID-M's two all-to-all rounds give totality; here a client's certificate replaces them, as in
consistent broadcast, and totality comes from repair. No rule marked S was weakened.

| Change | Why |
|---|---|
| A full pass waits for the vote window plus **two** clock allowances, not one | A lost vote's timestamp may be one allowance ahead of the voter's clock, and a peer whose clock is one allowance behind accepts it for the whole window after that. With one allowance the peer could add a vote after it had answered both rounds |
| "Two consecutive rounds" is any round that 2f + 1 peers answered both before and after, with one boot id | The literal rule never ends if liars answer the first round and skip the second. The safety argument needs only one instant at which all 2f + 1 were up |
| Blob proposals carry no app signature | The connection has already proved the app's key, and only state proposals are ever shown to a third party. It saves an Ed25519 check (43 us) on each validator in the two-call flow |
| The predecessor certificate is omitted once it has been submitted | With it, a block costs about 16,620 B on the wire for each validator by our count, over the 3.15x budget of 16,515 B |
| A refused proposal's fragment is kept (its lock is not) | The other validators may certify the blob, and repair would move 34 times the bytes. A validator that is catching up would otherwise miss 40 s of traffic |
| A conflicting proposal that is *refused* becomes an equivocation proof, but not a second lock | Otherwise an app that failed over with a stale log could never finish its first header |
| Apps and validators authenticate inside TLS, by signing the exporter | One mechanism serves validators, apps, and a gateway with many apps on one connection |
| Voters download the proof of an invalid encoding from the repairer, instead of receiving it with the timestamp (S12) | A large proof could not reach a quorum within one vote window. What a vote means is unchanged. See large-proofs.md |
| Inventories compare certificates, not blobs | See repair.md |
| S13 protects each record, not each segment: a segment may be dropped before its latest promise, once its live records have synced copies | Otherwise a refilled validator needs twice its disk for one retention. See [relocation.md](relocation.md) |
