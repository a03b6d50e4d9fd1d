groups:
  - name: certda
    rules:
      - alert: CertdaValidatorDown
        expr: up{job="certda-validator"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Validator {{ $labels.instance }} is unreachable

      - alert: CertdaValidatorNotVoting
        expr: certda_validator_voting == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Validator {{ $labels.instance }} has not voted for 5 minutes
          runbook: docs/runbooks.md#a-validator-does-not-vote

      - alert: CertdaValidatorLostLocks
        expr: max_over_time(certda_validator_locks_lost[1h]) == 1
        labels: {severity: warning}
        annotations:
          summary: Validator {{ $labels.instance }} found signs of a lost or restored disk
          runbook: docs/runbooks.md#lost-disk

      - alert: CertdaValidatorStorageFailed
        expr: certda_validator_storage_failed == 1
        labels: {severity: critical}
        annotations:
          summary: Validator {{ $labels.instance }} refuses writes after a storage error
          runbook: docs/runbooks.md#failed-or-damaged-storage

      - alert: CertdaValidatorDiskStalled
        expr: certda_validator_disk_stalled == 1
        labels: {severity: critical}
        annotations:
          summary: Validator {{ $labels.instance }} cannot vote because its disk does not complete writes
          runbook: docs/runbooks.md#stalled-or-slow-disk

      - alert: CertdaValidatorDiskSlow
        expr: certda_validator_disk_slow == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Validator {{ $labels.instance }} takes over 250 ms for each sync
          runbook: docs/runbooks.md#stalled-or-slow-disk

      - alert: CertdaValidatorFoundDamage
        expr: increase(certda_validator_damaged_records_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: Validator {{ $labels.instance }} found damaged records
          runbook: docs/runbooks.md#failed-or-damaged-storage

      - alert: CertdaValidatorDirectoryFailed
        expr: certda_validator_directory_failed == 1
        labels: {severity: critical}
        annotations:
          summary: Validator {{ $labels.instance }} has lost the segments in {{ $labels.directory }}
          runbook: docs/runbooks.md#several-disks

      - alert: CertdaValidatorDirectoryProblem
        expr: certda_validator_directory_problem == 1 unless certda_validator_directory_failed == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Validator {{ $labels.instance }} reports a problem with {{ $labels.directory }}
          runbook: docs/runbooks.md#several-disks

      - alert: CertdaValidatorDiskFull
        expr: certda_validator_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: Validator {{ $labels.instance }} refuses writes because its disk is full
          runbook: docs/runbooks.md#full-disk

      - alert: CertdaValidatorDiskFilling
        expr: predict_linear(certda_validator_writable_bytes[6h], 2 * 86400) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Validator {{ $labels.instance }} will fill its disk within two days
          runbook: docs/runbooks.md#full-disk

      - alert: CertdaValidatorClockSkewed
        expr: certda_validator_clock_skewed == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Validator {{ $labels.instance }} has a clock outside the allowance
          runbook: docs/runbooks.md#skewed-clock

      - alert: CertdaValidatorRepairStalled
        expr: certda_validator_repair_backlog > 0 and rate(certda_validator_repaired_fragments_total[5m]) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Validator {{ $labels.instance }} lacks fragments and restores none
          runbook: docs/runbooks.md#repair-does-not-finish

      - alert: CertdaValidatorVotesSlow
        expr: histogram_quantile(0.99, rate(certda_validator_vote_duration_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Validator {{ $labels.instance }} takes over 250 ms for 1% of its votes

      - alert: CertdaValidatorUnreachable
        expr: certda_validator_unreachable == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Validator {{ $labels.instance }} reaches its peers, and they do not reach it
          runbook: docs/runbooks.md#a-validator-does-not-vote

      # One alert for each peer, however many validators are scraped.
      - alert: CertdaPeerUnreachable
        expr: count by (peer) (certda_validator_peer_reachable == 0)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Validator {{ $labels.peer }} is unreachable from {{ $value }} of the scraped validators
          runbook: docs/runbooks.md#a-validator-does-not-vote

      - alert: CertdaAppStalled
        expr: time() - max by (app_id) (certda_validator_app_head_timestamp_seconds) > 600
        labels: {severity: critical}
        annotations:
          summary: App {{ $labels.app_id }} has had no new state for 10 minutes
          runbook: docs/runbooks.md#an-app-has-stalled

      - alert: CertdaAppEquivocated
        expr: increase(certda_validator_equivocations_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: Validator {{ $labels.instance }} saw an app sign two headers for one sequence
          runbook: docs/runbooks.md#app-failover

      - alert: CertdaInvalidEncoding
        expr: increase(certda_validator_invalid_encodings_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: Validator {{ $labels.instance }} proved that a certified blob is an invalid encoding

      - alert: CertdaAmendmentPending
        expr: count by (amendment_hash) (certda_validator_amendment_approved == 1)
        labels: {severity: info}
        annotations:
          summary: Amendment {{ $labels.amendment_hash }} is approved by {{ $value }} of the scraped validators
          runbook: docs/runbooks.md#an-operator-leaves

      - alert: CertdaAmendmentStuck
        expr: certda_validator_amendment_locked == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Validator {{ $labels.instance }} has seen a quorum approve an amendment that is not certified
          runbook: docs/runbooks.md#an-amendment-is-stuck

      - alert: CertdaEpochChanged
        expr: delta(certda_validator_epoch[1h]) > 0
        labels: {severity: info}
        annotations:
          summary: Validator {{ $labels.instance }} is in a new epoch, so update its network file
          runbook: docs/runbooks.md#an-operator-leaves

      - alert: CertdaGatewayDown
        expr: up{job="certda-gateway"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Gateway {{ $labels.instance }} is unreachable

      # Status 499 stands for a request whose client has left before the response.
      - alert: CertdaGatewayFailing
        expr: >-
          sum by (instance, access) (
            rate(certda_gateway_request_duration_seconds_count{status=~"429|5.."}[5m])
            or rate(certda_gateway_request_duration_seconds_count{access="write",status=~"403|499"}[5m]))
          / sum by (instance, access) (rate(certda_gateway_request_duration_seconds_count[5m])) > 0.05
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Gateway {{ $labels.instance }} fails or refuses over 5% of requests

      # The last two are for a Prometheus that scrapes the whole committee.
      - alert: CertdaQuorumAtRisk
        expr: >-
          (sum(certda_validator_accepting_writes) or vector(0)) / count(up{job="certda-validator"}) <= 0.75
          and count(up{job="certda-validator"}) >= 4
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Only {{ $value | humanizePercentage }} of the validators accept writes
          runbook: docs/runbooks.md#a-validator-does-not-vote

      # More than f = floor((n - 1) / 3) validators do not accept writes.
      - alert: CertdaWritesHalted
        expr: >-
          count(up{job="certda-validator"}) - (sum(certda_validator_accepting_writes) or vector(0))
          > floor((count(up{job="certda-validator"}) - 1) / 3)
          and count(up{job="certda-validator"}) >= 4
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Writes are halted, because {{ $value }} validators do not accept them
          runbook: docs/runbooks.md#a-validator-does-not-vote
