# Keeping the command line from destroying or leaking files

## Problem

Commands take paths from their users, and some of those files are keys that cannot be replaced. A check that each command must remember to call
gets forgotten, so the check against overwriting a key is inside the one function that writes.

## Findings of the [reviews](independent-reviews.md)

- **Review 3** (Keys are never overwritten). `head --certificate app.key` replaced the key: it was the one command that did not call the check. *Fix:*
  The check is inside the write.
- **Review 3** (No data loss). `--output /dev/stdout >> log` resolved the link and renamed over `log`. *Fix:* A link to standard output is standard
  output.
- **Review 3**. `app grant --output /dev/stdout` read from its own pipe, and never returned. *Fix:* As for `--output /dev/stdout`.
- **Review 3** (S13). `--retention "6M 15d"` meant 15 days and 6 minutes. Only a final `M` was refused as ambiguous. *Fix:* Any unit `M` is refused.
- **Review 3**. `keygen validator` accepted a host name that `network create` refuses, and an output path ending in `/` failed only after the post.
  *Fix:* One address check; the path is refused first. Reproduced by hand, tested after the fix.
- **Review 3** (Durable keys). A new app directory's own entry was not synced, only the key inside it. *Fix:* `create_directory` syncs the parents. No
  test: it needs a power loss.
- **Review 3**. `verify` printed an `app_id` for an invalid-encoding proof, which anyone can make in any app's name. *Fix:* The statement says that
  only a certificate implicates the app. No test.
- **Review 7, finding 1** (reproduced). `network generate --hosts` printed the first line of a token file, or of a key file that begins with its seed.
  Eight other ways to name a wrong file printed no secret, for eight forms of it. *Outcome:* Fixed in `db1caa7`.

## Checked by the [reviews](independent-reviews.md)

- **Syncs.** Key, grant, network, certificate and output files are written to a temporary file, synced, renamed, and their directory is synced. The
  log's files and directory are synced when opened. (Review 3)
