# Stalled uploads of four apps block the other apps' writes

**Found by** an independent test of the gateway, with default limits. It is still open.

**Symptom.** Four apps each start 1,500 small writes, and send no body. A fifth app's small block waits until those uploads end, which `--client-timeout` allows to take 30 s, and the four can repeat that. Beside three such apps it does not wait.

**Cause.** A body reserves its declared size before it arrives, and an app's share is a fixed quarter of the small write budget.

**Untried fix.** Keep a part of the budget for apps that hold none of it. That needs a new argument against deadlock, since blobs, read-ahead and chunked bodies each have a part of the same budget.

**Test.** `known_issue_stalled_uploads_of_four_apps_leave_room_for_the_write_of_a_fifth`.
