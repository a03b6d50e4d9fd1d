# Ed25519 keys of small order were accepted

**Found by** an independent review of the code, and shown on four validators.

**Symptom.** With the placeholder of 32 zero bytes as the admin key, one in four forged grants verified, and an app that nobody had admitted got a certificate.

**Cause.** AWS-LC does not refuse the eight points of small order, for which anyone can sign, and nothing else checked a key.

**Fix.** `check_order` refuses their 14 encodings.

| Key | Refused by | Still accepted by, and why |
|---|---|---|
| Admin key | `network create`, and `Authenticate` of every app, since every grant is forged | The parsers. They refused it at first, which made existing certificates unverifiable |
| Identity key | `network create`, the TLS client, and `Authenticate` | The parsers: the other validators may have signed certificates, which must stay verifiable |
| App id | `app grant` and `Authenticate` | The checks of grants and headers: catch-up discards an answer with one invalid record, so no validator could recover |

If such an app id was granted earlier, a dishonest validator can still forge its headers through completions.

**Tests.** The three in `small_order_keys.rs` and `a_small_order_identity_key_identifies_no_server` fail without the fix. `small_order_keys_are_refused` covers the commands.
