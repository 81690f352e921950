rule_files: [alerts.yml]
tests:
  - name: a healthy, paused pool without a budget raises no alert
    interval: 1m
    input_series:
      - {series: 'up{job="hearthline"}', values: 1x60}
      - {series: 'hearthline_available', values: 1x60}
      - {series: 'hearthline_round_overdue', values: 0x60}
      - {series: 'hearthline_down_storage_nodes', values: 0x60}
      - {series: 'hearthline_storage_free_bytes', values: 9000-1x60}
      - {series: 'hearthline_storage_corrupt_blobs', values: 1x60}
      - {series: 'hearthline_remaining_rounds', values: 500x60}
      - {series: 'hearthline_spent_amount', values: 95x60}
      - {series: 'hearthline_budget_amount', values: 0x60}
      - {series: 'hearthline_stopped', values: 0x60}
      - {series: 'hearthline_paused', values: 1x60}
      - {series: 'hearthline_phase{phase="final"}', values: 1x60}
      - {series: 'hearthline_final_round_paid_updates', values: 0x60}
      - {series: 'hearthline_final_round_fallback{reason="too_few_confirmed"}', values: 0x60}
      - {series: 'hearthline_final_round_reveals', values: 0x60}
      - {series: 'hearthline_final_round_failed_audits', values: 1x60}
      - {series: 'hearthline_final_round_passed_audits', values: 5x60}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 1h
        exp_samples: []
  - name: every fault raises its alert
    interval: 1m
    input_series:
      - {series: 'up{job="hearthline"}', values: 0x60}
      - {series: 'hearthline_available', values: 0x60}
      - {series: 'hearthline_round_overdue', values: 1x60}
      - {series: 'hearthline_down_storage_nodes', values: 1x60}
      - {series: 'hearthline_storage_free_bytes', values: 9000-100x60}
      - {series: 'hearthline_storage_corrupt_blobs', values: 0x30 1x29}
      - {series: 'hearthline_storage_archive_failures', values: 1x60}
      - {series: 'hearthline_remaining_rounds', values: 9x60}
      - {series: 'hearthline_spent_amount', values: 95x60}
      - {series: 'hearthline_budget_amount', values: 100x60}
      - {series: 'hearthline_stopped', values: 0x60}
      - {series: 'hearthline_paused', values: 0x60}
      - {series: 'hearthline_phase{phase="final"}', values: 1x60}
      - {series: 'hearthline_final_round_paid_updates', values: 1x60}
      - {series: 'hearthline_final_round_fallback{reason="too_few_confirmed"}', values: 1x60}
      - {series: 'hearthline_final_round_reveals', values: 9x60}
      - {series: 'hearthline_final_round_failed_audits', values: 5x60}
      - {series: 'hearthline_final_round_passed_audits', values: 1x60}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 1h
        exp_samples: [{labels: '{}', value: 13}]
  - name: a stopped pool raises only HearthlineTrainingStopped
    interval: 1m
    input_series:
      - {series: 'hearthline_available', values: 1x60}
      - {series: 'hearthline_stopped', values: 1x60}
      - {series: 'hearthline_paused', values: 0x60}
      - {series: 'hearthline_phase{phase="final"}', values: 1x60}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 1h
        exp_samples: [{labels: '{}', value: 1}]
