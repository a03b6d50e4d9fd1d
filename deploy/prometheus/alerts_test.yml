# promtool test rules alerts_test.yml
# Each alert must fire for the instance "bad", and not for "good".
rule_files:
  - alerts.yml
evaluation_interval: 1m

tests:
  - interval: 1m
    input_series:
      - {series: 'up{instance="bad",job="certda-validator"}', values: 1 0x30}
      - {series: 'up{instance="good",job="certda-validator"}', values: 1 0 1x30}
    alert_rule_test:
      - alertname: CertdaValidatorDown
        eval_time: 25m
        exp_alerts:
          - exp_labels: {instance: bad, job: certda-validator, severity: critical}
            exp_annotations:
              summary: Validator bad is unreachable

  - interval: 1m
    input_series:
      - {series: 'certda_validator_voting{instance="bad"}', values: 0x30}
      - {series: 'certda_validator_voting{instance="good"}', values: 0 0 1x30}
    alert_rule_test:
      - alertname: CertdaValidatorNotVoting
        eval_time: 25m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical}
            exp_annotations:
              summary: Validator bad has not voted for 5 minutes
              runbook: docs/runbooks.md#a-validator-does-not-vote

  - interval: 1m
    input_series:
      - {series: 'certda_validator_locks_lost{instance="bad"}', values: 0 1 0x30}
      - {series: 'certda_validator_locks_lost{instance="good"}', values: 0x30}
    alert_rule_test:
      - alertname: CertdaValidatorLostLocks
        eval_time: 25m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations:
              summary: Validator bad found signs of a lost or restored disk
              runbook: docs/runbooks.md#lost-disk

  - interval: 1m
    input_series:
      - {series: 'certda_validator_storage_failed{instance="bad"}', values: 0 1x30}
      - {series: 'certda_validator_storage_failed{instance="good"}', values: 0x30}
    alert_rule_test:
      - alertname: CertdaValidatorStorageFailed
        eval_time: 25m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical}
            exp_annotations:
              summary: Validator bad refuses writes after a storage error
              runbook: docs/runbooks.md#failed-or-damaged-storage

  - interval: 1m
    input_series:
      - {series: 'certda_validator_damaged_records_total{instance="bad"}', values: 0 0 3x30}
      - {series: 'certda_validator_damaged_records_total{instance="good"}', values: 0x30}
    alert_rule_test:
      - alertname: CertdaValidatorFoundDamage
        eval_time: 25m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations:
              summary: Validator bad found damaged records
              runbook: docs/runbooks.md#failed-or-damaged-storage

  - interval: 1m
    input_series:
      - {series: 'certda_validator_directory_failed{instance="bad", directory="/mnt/a"}', values: 0 1x30}
      - {series: 'certda_validator_directory_failed{instance="bad", directory="/mnt/b"}', values: 0x30}
    alert_rule_test:
      - alertname: CertdaValidatorDirectoryFailed
        eval_time: 25m
        exp_alerts:
          - exp_labels: {instance: bad, directory: /mnt/a, severity: critical}
            exp_annotations:
              summary: Validator bad has lost the segments in /mnt/a
              runbook: docs/runbooks.md#several-disks

  - interval: 1m
    input_series:
      - {series: 'certda_validator_directory_problem{instance="bad", directory="/mnt/a"}', values: 0 1x30}
      - {series: 'certda_validator_directory_failed{instance="bad", directory="/mnt/a"}', values: 0x30}
      - {series: 'certda_validator_directory_problem{instance="bad", directory="/mnt/b"}', values: 0 1x30}
      - {series: 'certda_validator_directory_failed{instance="bad", directory="/mnt/b"}', values: 0 1x30}
    alert_rule_test:
      - alertname: CertdaValidatorDirectoryProblem
        eval_time: 25m
        exp_alerts:
          - exp_labels: {instance: bad, directory: /mnt/a, severity: warning}
            exp_annotations:
              summary: Validator bad reports a problem with /mnt/a
              runbook: docs/runbooks.md#several-disks

  - interval: 1m
    input_series:
      - {series: 'certda_validator_disk_full{instance="bad"}', values: 0 1x30}
      - {series: 'certda_validator_disk_full{instance="good"}', values: 0x30}
    alert_rule_test:
      - alertname: CertdaValidatorDiskFull
        eval_time: 25m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical}
            exp_annotations:
              summary: Validator bad refuses writes because its disk is full
              runbook: docs/runbooks.md#full-disk

  - interval: 1m
    input_series:
      - {series: 'certda_validator_writable_bytes{instance="bad"}', values: 100000-100x60}
      - {series: 'certda_validator_writable_bytes{instance="good"}', values: 100000-1x60}
    alert_rule_test:
      - alertname: CertdaValidatorDiskFilling
        eval_time: 45m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations:
              summary: Validator bad will fill its disk within two days
              runbook: docs/runbooks.md#full-disk

  - interval: 1m
    input_series:
      - {series: 'certda_validator_clock_skewed{instance="bad"}', values: 1x30}
      - {series: 'certda_validator_clock_skewed{instance="good"}', values: 0x30}
    alert_rule_test:
      - alertname: CertdaValidatorClockSkewed
        eval_time: 25m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical}
            exp_annotations:
              summary: Validator bad has a clock outside the allowance
              runbook: docs/runbooks.md#skewed-clock

  - interval: 1m
    input_series:
      - {series: 'certda_validator_repair_backlog{instance="bad"}', values: 50x30}
      - {series: 'certda_validator_repair_backlog{instance="good"}', values: 50x30}
      - {series: 'certda_validator_repaired_fragments_total{instance="bad"}', values: 7x30}
      - {series: 'certda_validator_repaired_fragments_total{instance="good"}', values: 0+10x30}
    alert_rule_test:
      - alertname: CertdaValidatorRepairStalled
        eval_time: 25m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations:
              summary: Validator bad lacks fragments and restores none
              runbook: docs/runbooks.md#repair-does-not-finish

  - interval: 1m
    input_series:
      - {series: 'certda_validator_vote_duration_seconds_bucket{instance="bad",le="0.128"}', values: 0+90x30}
      - {series: 'certda_validator_vote_duration_seconds_bucket{instance="good",le="0.128"}', values: 0+100x30}
      - {series: 'certda_validator_vote_duration_seconds_bucket{instance="bad",le="1.024"}', values: 0+100x30}
      - {series: 'certda_validator_vote_duration_seconds_bucket{instance="good",le="1.024"}', values: 0+100x30}
      - {series: 'certda_validator_vote_duration_seconds_bucket{instance="bad",le="+Inf"}', values: 0+100x30}
      - {series: 'certda_validator_vote_duration_seconds_bucket{instance="good",le="+Inf"}', values: 0+100x30}
    alert_rule_test:
      - alertname: CertdaValidatorVotesSlow
        eval_time: 25m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations:
              summary: Validator bad takes over 250 ms for 1% of its votes

  - interval: 1m
    input_series:
      - {series: 'certda_validator_equivocations_total{instance="bad"}', values: 0 0 1x30}
      - {series: 'certda_validator_equivocations_total{instance="good"}', values: 0x30}
    alert_rule_test:
      - alertname: CertdaAppEquivocated
        eval_time: 25m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations:
              summary: Validator bad saw an app sign two headers for one sequence
              runbook: docs/runbooks.md#app-failover

  - interval: 1m
    input_series:
      - {series: 'certda_validator_invalid_encodings_total{instance="bad"}', values: 0 0 1x30}
      - {series: 'certda_validator_invalid_encodings_total{instance="good"}', values: 0x30}
    alert_rule_test:
      - alertname: CertdaInvalidEncoding
        eval_time: 25m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations:
              summary: Validator bad proved that a certified blob is an invalid encoding

  - interval: 1m
    input_series:
      - {series: 'up{instance="bad",job="certda-gateway"}', values: 1 0x30}
      - {series: 'up{instance="good",job="certda-gateway"}', values: 1 0 1x30}
    alert_rule_test:
      - alertname: CertdaGatewayDown
        eval_time: 25m
        exp_alerts:
          - exp_labels: {instance: bad, job: certda-gateway, severity: critical}
            exp_annotations:
              summary: Gateway bad is unreachable

  - interval: 1m
    input_series:
      - {series: 'certda_gateway_request_duration_seconds_count{instance="bad",access="write",status="503"}', values: 0+10x30}
      - {series: 'certda_gateway_request_duration_seconds_count{instance="good",access="write",status="503"}', values: 0+1x30}
      - {series: 'certda_gateway_request_duration_seconds_count{instance="bad",access="write",status="200"}', values: 0+90x30}
      - {series: 'certda_gateway_request_duration_seconds_count{instance="good",access="write",status="200"}', values: 0+99x30}
      - {series: 'certda_gateway_request_duration_seconds_count{instance="good",access="read",status="499"}', values: 0+10x30}
      - {series: 'certda_gateway_request_duration_seconds_count{instance="abandoned",access="write",status="499"}', values: 0+10x30}
      - {series: 'certda_gateway_request_duration_seconds_count{instance="revoked",access="write",status="403"}', values: 0+10x30}
    alert_rule_test:
      - alertname: CertdaGatewayFailing
        eval_time: 25m
        exp_alerts:
          - exp_labels: {instance: abandoned, access: write, severity: critical}
            exp_annotations:
              summary: Gateway abandoned fails or refuses over 5% of requests
          - exp_labels: {instance: revoked, access: write, severity: critical}
            exp_annotations:
              summary: Gateway revoked fails or refuses over 5% of requests
          - exp_labels: {instance: bad, access: write, severity: critical}
            exp_annotations:
              summary: Gateway bad fails or refuses over 5% of requests

  - interval: 1m
    input_series:
      - {series: 'up{instance="0",job="certda-validator"}', values: 1x30}
      - {series: 'certda_validator_accepting_writes{instance="0"}', values: 1x10 0x20}
      - {series: 'up{instance="1",job="certda-validator"}', values: 1x30}
      - {series: 'certda_validator_accepting_writes{instance="1"}', values: 1x25 0x5}
      - {series: 'up{instance="2",job="certda-validator"}', values: 1x30}
      - {series: 'certda_validator_accepting_writes{instance="2"}', values: 1x30}
      - {series: 'up{instance="3",job="certda-validator"}', values: 1x30}
      - {series: 'certda_validator_accepting_writes{instance="3"}', values: 1x30}
    alert_rule_test:
      - {alertname: CertdaQuorumAtRisk, eval_time: 10m, exp_alerts: []}
      - alertname: CertdaQuorumAtRisk
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Only 75% of the validators accept writes
              runbook: docs/runbooks.md#a-validator-does-not-vote
      - {alertname: CertdaWritesHalted, eval_time: 25m, exp_alerts: []}
      - alertname: CertdaWritesHalted
        eval_time: 28m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Writes are halted, because 2 validators do not accept them
              runbook: docs/runbooks.md#a-validator-does-not-vote

  - interval: 1m
    input_series:
      - {series: 'certda_validator_disk_stalled{instance="bad"}', values: 0 1x30}
      - {series: 'certda_validator_disk_stalled{instance="good"}', values: 0x30}
    alert_rule_test:
      - alertname: CertdaValidatorDiskStalled
        eval_time: 25m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical}
            exp_annotations:
              summary: Validator bad cannot vote because its disk does not complete writes
              runbook: docs/runbooks.md#stalled-or-slow-disk

  - interval: 1m
    input_series:
      - {series: 'certda_validator_disk_slow{instance="bad"}', values: 0 1x30}
      - {series: 'certda_validator_disk_slow{instance="good"}', values: 0x23 1x6}
    alert_rule_test:
      - alertname: CertdaValidatorDiskSlow
        eval_time: 25m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations:
              summary: Validator bad takes over 250 ms for each sync
              runbook: docs/runbooks.md#stalled-or-slow-disk

  - interval: 1m
    input_series:
      - {series: 'certda_validator_unreachable{instance="bad"}', values: 0 1x30}
      - {series: 'certda_validator_unreachable{instance="good"}', values: 0x30}
      - {series: 'certda_validator_peer_reachable{instance="one",peer="bad"}', values: 1 0x30}
      - {series: 'certda_validator_peer_reachable{instance="two",peer="bad"}', values: 1 0x30}
      - {series: 'certda_validator_peer_reachable{instance="one",peer="good"}', values: 1x20 0x10}
      - {series: 'certda_validator_app_head_timestamp_seconds{instance="one",app_id="bad"}', values: 60x30}
      - {series: 'certda_validator_app_head_timestamp_seconds{instance="one",app_id="good"}', values: 60x30}
      - {series: 'certda_validator_app_head_timestamp_seconds{instance="two",app_id="good"}', values: 0+60x30}
    alert_rule_test:
      - alertname: CertdaValidatorUnreachable
        eval_time: 25m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical}
            exp_annotations:
              summary: Validator bad reaches its peers, and they do not reach it
              runbook: docs/runbooks.md#a-validator-does-not-vote
      - alertname: CertdaPeerUnreachable
        eval_time: 25m
        exp_alerts:
          - exp_labels: {peer: bad, severity: warning}
            exp_annotations:
              summary: Validator bad is unreachable from 2 of the scraped validators
              runbook: docs/runbooks.md#a-validator-does-not-vote
      - alertname: CertdaAppStalled
        eval_time: 25m
        exp_alerts:
          - exp_labels: {app_id: bad, severity: critical}
            exp_annotations:
              summary: App bad has had no new state for 10 minutes
              runbook: docs/runbooks.md#an-app-has-stalled

  - interval: 1m
    input_series:
      - {series: 'certda_validator_amendment_approved{instance="one",amendment_hash="ab"}', values: 1x10}
      - {series: 'certda_validator_amendment_approved{instance="two",amendment_hash="ab"}', values: 1x10}
      - {series: 'certda_validator_amendment_approved{instance="three"}', values: 0x10}
      - {series: 'certda_validator_amendment_locked{instance="one",amendment_hash="ab"}', values: 1x10}
      - {series: 'certda_validator_amendment_locked{instance="two",amendment_hash="ab"}', values: _x8 1 1}
      - {series: 'certda_validator_epoch{instance="one"}', values: 0x10}
      - {series: 'certda_validator_epoch{instance="three"}', values: 0x5 1x5}
    alert_rule_test:
      - alertname: CertdaAmendmentPending
        eval_time: 9m
        exp_alerts:
          - exp_labels: {amendment_hash: ab, severity: info}
            exp_annotations:
              summary: Amendment ab is approved by 2 of the scraped validators
              runbook: docs/runbooks.md#an-operator-leaves
      - alertname: CertdaAmendmentStuck
        eval_time: 9m
        exp_alerts:
          - exp_labels: {instance: one, amendment_hash: ab, severity: warning}
            exp_annotations:
              summary: Validator one has seen a quorum approve an amendment that is not certified
              runbook: docs/runbooks.md#an-amendment-is-stuck
      - alertname: CertdaEpochChanged
        eval_time: 9m
        exp_alerts:
          - exp_labels: {instance: three, severity: info}
            exp_annotations:
              summary: Validator three is in a new epoch, so update its network file
              runbook: docs/runbooks.md#an-operator-leaves
