# A refused authentication was never repeated

**Found by** two independent tests of amendments. After a change of the admin key, a gateway's writes failed with `invalid_grant` beside `ready` validators, until it reconnected.

**Cause.** A validator refuses a grant while it lacks the amendment, or the app's current grant. It stored that refusal for the connection, and gave it to every later request, also to those of other apps.
The client authenticated again only after `UnknownApp`. Its tests had a fake validator, which answered that.

**Fix.** A validator answers `UnknownApp` for every app that the connection has not proved, or whose last grant it refused. Only `KeyReplaced`, which is final, is repeated, and only for its own app.
The client then authenticates again, and ends the call with that answer. So a call never reports a refusal whose cause has ended.
A frame that is too large for an anonymous connection names no app, so it gets an authentication's refusal only if all of them have the same reason.
An independent test found that such a frame still got a refusal from long before. It now fails as retryable unless the refusals arrived after its call began, and the next connection authenticates again.

**Cost.** A call of a refused app takes one more round trip.

**Tests.** `a_refused_grant_asks_for_a_new_authentication_and_affects_no_other_app`, `a_large_call_reports_only_a_refusal_that_arrived_after_it_began` and `temporarily_refused_authentication_is_repeated`.
