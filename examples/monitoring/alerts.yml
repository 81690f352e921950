# Alerts for one pool. `promtool test rules alerts_test.yml` tests them.
groups:
  - name: hearthline
    rules:
      - alert: HearthlineNodeDown
        expr: up{job="hearthline"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Restart it before a second node fails."
      - alert: HearthlineNoQuorum
        expr: max(hearthline_available) == 0 or absent(hearthline_available)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No coordinator reaches a quorum, so rounds are delayed. Start every coordinator."
      - alert: HearthlineRoundOverdue
        expr: max(hearthline_round_overdue) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The open round makes no progress. `hearthline status` names the cause and the remedy."
      - alert: HearthlineStorageNodeUnresponsive
        expr: max(hearthline_down_storage_nodes) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} storage nodes send no heartbeat. `hearthline status` names them."
      - alert: HearthlineStorageFillsUp
        expr: predict_linear(hearthline_storage_free_bytes[6h], 2 * 86400) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full within two days. Add nodes or set retention_rounds."
      - alert: HearthlineCorruptBlobs
        expr: delta(hearthline_storage_corrupt_blobs[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found corrupt files. Check its disk."
      - alert: HearthlineArchiveFails
        expr: hearthline_storage_archive_failures > 0 or hearthline_storage_log_archive_failures > 0 or hearthline_storage_unreadable_updates > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write to the object store. Its log names the cause."
      - alert: HearthlineHeldOutDataLow
        expr: min(hearthline_remaining_rounds) < 50
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Held-out data lasts {{ $value }} more rounds. Run `hearthline pool add-data`."
      - alert: HearthlineBudgetLow
        expr: max(hearthline_spent_amount) / (max(hearthline_budget_amount) > 0) > 0.9
        labels: {severity: info}
        annotations:
          summary: "{{ $value | humanizePercentage }} of total_budget is spent."
      - alert: HearthlineTrainingStopped
        expr: max(hearthline_stopped) == 1
        for: 5m
        labels: {severity: info}
        annotations:
          summary: "A stop rule has ended training. `hearthline status` names it."
      - alert: HearthlineNoRoundOpens
        expr: min(hearthline_phase{phase="final"}) == 1 unless max(hearthline_paused + hearthline_stopped) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "No round opens, for example for lack of validators. `hearthline status` names the cause."
      - alert: HearthlineFewUpdatesAccepted
        expr: max(hearthline_final_round_paid_updates / hearthline_final_round_reveals) < 0.5
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the reveals earn a reward. The dashboard shows the reasons."
      - alert: HearthlineRoundsFallBack
        expr: max(hearthline_final_round_fallback{reason="too_few_confirmed"}) == 1
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "Validators confirm too few samples, so rounds merge few updates. Lower shard_sequence_count, raise commit_window_ms, or add validators."
      - alert: HearthlineMostAuditsFail
        expr: min(hearthline_final_round_failed_audits - hearthline_final_round_passed_audits) > 0
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "Most audits fail. Unless the pool is under attack, pause it and compare the nodes' versions."
