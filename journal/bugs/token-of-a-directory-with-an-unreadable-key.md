# A held app took the token of another app's directory

**Found by** an independent test of the gateway's tokens.

**Symptom.** An app with a token was moved out of `--apps-dir`, and another directory took its path before the next scan. That one had a partly
copied key and the token `none`. Requests without a token could then write for the first app, for as long as the key stayed unreadable.

**Cause.** A scan keeps an app whose key file it cannot read, since an I/O error is no removal. It also applied the token beside that file,
although only the key shows whose token it is.

**Fix.** While the key is unreadable, the app's token counts as unreadable too: its writes get 503 unless they have the gateway's token, and the gateway warns.

**Test.** `the_token_of_a_directory_with_an_unreadable_key_does_not_open_the_previous_app`.
