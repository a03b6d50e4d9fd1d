# Tests of the validator's admission that were replaced

| Test | Replacement and reason |
|---|---|
| `a_slow_upload_is_not_closed_beside_large_uploads`, `known_issue_a_slow_upload_is_closed_behind_another_slow_upload` | `slow_uploads_may_fill_three_quarters_of_a_full_share_and_stalled_ones_a_quarter` has the same rate and duration, for one to three slow uploads. The known issue now needs four. A closed upload now frees its frame. `a_slow_upload_is_not_closed_behind_*` has the earlier upload in memory |
