# promtool test rules deploy/prometheus/alerts.test.yml
# In each test the node `sick` is just over the line and `well` is just short of it. The alert must
# fire for `sick` alone, and not before its time.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - interval: 1m
    input_series:
      - { series: 'up{instance="well", job="ferry"}', values: 1+0x120 }
      - { series: 'up{instance="sick", job="ferry"}', values: 0+0x120 }
    alert_rule_test:
      - { alertname: NodeDown, eval_time: 1m }
      - alertname: NodeDown
        eval_time: 3m
        exp_alerts:
          - exp_labels: { instance: sick, job: ferry, severity: page }
            exp_annotations: { summary: "It does not answer." }
  - interval: 1m
    input_series:
      - { series: 'ferry_ready{instance="well"}', values: 1+0x120 }
      - { series: 'ferry_ready{instance="sick"}', values: 0+0x120 }
    alert_rule_test:
      - { alertname: NodeNotReady, eval_time: 14m }
      - alertname: NodeNotReady
        eval_time: 16m
        exp_alerts:
          - exp_labels: { instance: sick, severity: page }
            exp_annotations: { summary: "It is up, but has not caught up." }
  - interval: 1m
    input_series:
      - { series: 'ferry_alarm{instance="well"}', values: 0+0x120 }
      - { series: 'ferry_alarm{instance="sick"}', values: 1+0x120 }
    alert_rule_test:
      - alertname: NodeAlarm
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: sick, severity: page }
            exp_annotations: { summary: "It has raised an alarm, which the label `name` names." }
  - interval: 1m
    input_series:
      - { series: 'ferry_quay_lag_blocks{instance="well"}', values: 100+0x120 }
      - { series: 'ferry_quay_lag_blocks{instance="sick"}', values: 101+0x120 }
    alert_rule_test:
      - { alertname: NodeLagging, eval_time: 4m }
      - alertname: NodeLagging
        eval_time: 6m
        exp_alerts:
          - exp_labels: { instance: sick, severity: warn }
            exp_annotations: { summary: "It can't execute Quay's blocks as fast as they come." }
  - interval: 1m
    input_series:
      - { series: 'ferry_quay_height{instance="well"}', values: 1+1x120 }
      - { series: 'ferry_quay_height{instance="sick"}', values: 5+0x120 }
    alert_rule_test:
      - { alertname: QuayStalled, eval_time: 0m }
      - alertname: QuayStalled
        eval_time: 2m
        exp_alerts:
          - exp_labels: { instance: sick, severity: page }
            exp_annotations: { summary: "It has seen no new block of Quay." }
  - interval: 1m
    input_series:
      - { series: 'ferry_watched_height{instance="well"}', values: 1+1x120 }
      - { series: 'ferry_watched_height{instance="sick"}', values: 5+0x120 }
    alert_rule_test:
      - { alertname: KeelchainStalled, eval_time: 89m }
      - alertname: KeelchainStalled
        eval_time: 91m
        exp_alerts:
          - exp_labels: { instance: sick, severity: page }
            exp_annotations: { summary: "It has seen no new block of Keelchain for 100 minutes." }
  # A relay counts the vault at Quay's height, so `well` shows only that Quay has stopped.
  - interval: 1m
    input_series:
      - { series: 'ferry_vault_counted_height{instance="well"}', values: 5+0x120 }
      - { series: 'ferry_vault_counted_height{instance="sick"}', values: 5+0x120 }
      - { series: 'ferry_quay_height{instance="well"}', values: 9+0x120 }
      - { series: 'ferry_quay_height{instance="sick"}', values: 9+1x120 }
    alert_rule_test:
      - alertname: KeelchainStalled
        eval_time: 95m
        exp_alerts:
          - exp_labels: { instance: sick, severity: page }
            exp_annotations: { summary: "It has seen no new block of Keelchain for 100 minutes." }
  - interval: 1m
    input_series:
      - { series: 'ferry_keelchain_height{instance="well"}', values: 101+0x120 }
      - { series: 'ferry_keelchain_height{instance="sick"}', values: 98+0x120 }
      - { series: 'ferry_quay_keelchain_height{instance="well"}', values: 100+0x120 }
      - { series: 'ferry_quay_keelchain_height{instance="sick"}', values: 100+0x120 }
    alert_rule_test:
      - { alertname: LedgersApart, eval_time: 4m }
      - alertname: LedgersApart
        eval_time: 6m
        exp_alerts:
          - exp_labels: { instance: sick, severity: page }
            exp_annotations: { summary: "Quay and this node disagree on Keelchain's height." }
  - interval: 1m
    input_series:
      - { series: 'ferry_backoff{instance="well"}', values: 0+0x120 }
      - { series: 'ferry_backoff{instance="sick"}', values: 1+0x120 }
    alert_rule_test:
      - { alertname: TurnsFailing, eval_time: 14m }
      - alertname: TurnsFailing
        eval_time: 16m
        exp_alerts:
          - exp_labels: { instance: sick, severity: warn }
            exp_annotations: { summary: "The sequencers' timeouts stay raised." }
  - interval: 1m
    input_series:
      - { series: 'ferry_seal_margin{instance="well"}', values: 1+0x120 }
      - { series: 'ferry_seal_margin{instance="sick"}', values: 0+0x120 }
      - { series: 'ferry_epoch{instance="well"}', values: 3+0x120 }
      - { series: 'ferry_epoch{instance="sick"}', values: 3+0x120 }
    alert_rule_test:
      - { alertname: SealMarginGone, eval_time: 59m }
      - alertname: SealMarginGone
        eval_time: 61m
        exp_alerts:
          - exp_labels: { instance: sick, severity: warn }
            exp_annotations: { summary: "An old seal needs every one of its remaining keys." }
  - interval: 1m
    input_series:
      - { series: 'ferry_batch_wait_blocks{instance="well"}', values: 5+0x120 }
      - { series: 'ferry_batch_wait_blocks{instance="sick"}', values: 6+0x120 }
    alert_rule_test:
      - alertname: WithdrawalsLate
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: sick, severity: page }
            exp_annotations: { summary: "A batch has used half of its 2 hours." }
  - interval: 1m
    input_series:
      - { series: 'ferry_vault_owed_units{instance="well"}', values: 500+0x120 }
      - { series: 'ferry_vault_owed_units{instance="sick"}', values: 501+0x120 }
      - { series: 'ferry_vault_buried_units{instance="well"}', values: 500+0x120 }
      - { series: 'ferry_vault_buried_units{instance="sick"}', values: 500+0x120 }
    alert_rule_test:
      - { alertname: VaultShort, eval_time: 1m }
      - alertname: VaultShort
        eval_time: 3m
        exp_alerts:
          - exp_labels: { instance: sick, severity: page }
            exp_annotations: { summary: "Quay owes more than the vault holds." }
  - interval: 1m
    input_series:
      - { series: 'ferry_breaches_recorded{instance="well"}', values: 0+0x120 }
      - { series: 'ferry_breaches_recorded{instance="sick"}', values: 1+0x120 }
    alert_rule_test:
      - alertname: BreachRecorded
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: sick, severity: page }
            exp_annotations: { summary: "Quay has recorded a stolen lot or a rogue seal." }
  - interval: 1m
    input_series:
      - { series: 'ferry_rosters_with_lost_deposits{instance="well"}', values: 0+0x120 }
      - { series: 'ferry_rosters_with_lost_deposits{instance="sick"}', values: 1+0x120 }
    alert_rule_test:
      - alertname: DepositLost
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: sick, severity: page }
            exp_annotations: { summary: "A deposit was spent by neither its Sweep nor its Refund." }
  - interval: 1m
    input_series:
      - { series: 'ferry_open_claims{instance="well"}', values: 0+0x120 }
      - { series: 'ferry_open_claims{instance="sick"}', values: 1+0x120 }
    alert_rule_test:
      - { alertname: ClaimUnanswered, eval_time: 19m }
      - alertname: ClaimUnanswered
        eval_time: 21m
        exp_alerts:
          - exp_labels: { instance: sick, severity: warn }
            exp_annotations: { summary: "A claim has no Release." }
  - interval: 1m
    input_series:
      - { series: 'ferry_overdue_claims{instance="well"}', values: 0+0x120 }
      - { series: 'ferry_overdue_claims{instance="sick"}', values: 1+0x120 }
    alert_rule_test:
      - alertname: ChallengeOverdue
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: sick, severity: page }
            exp_annotations: { summary: "A claim that should have been killed is still open." }
  - interval: 1m
    input_series:
      - { series: 'ferry_mirror_complete{instance="well"}', values: 1+0x120 }
      - { series: 'ferry_mirror_complete{instance="sick"}', values: 0+0x120 }
    alert_rule_test:
      - { alertname: MirrorIncomplete, eval_time: 29m }
      - alertname: MirrorIncomplete
        eval_time: 31m
        exp_alerts:
          - exp_labels: { instance: sick, severity: page }
            exp_annotations: { summary: "Its watcher lacks the graphs of some lots." }
  - interval: 1m
    input_series:
      - { series: 'ferry_operator_sitting{instance="well"}', values: 1+0x120 }
      - { series: 'ferry_operator_sitting{instance="sick"}', values: 0+0x120 }
      - { series: 'ferry_ready{instance="well"}', values: 1+0x120 }
      - { series: 'ferry_ready{instance="sick"}', values: 1+0x120 }
    alert_rule_test:
      - { alertname: OperatorUnseated, eval_time: 4m }
      - alertname: OperatorUnseated
        eval_time: 6m
        exp_alerts:
          - exp_labels: { instance: sick, severity: page }
            exp_annotations: { summary: "It was ejected, or has given up its seat." }
  - interval: 1m
    input_series:
      - { series: 'ferry_operator_barred{instance="well"}', values: 0+0x120 }
      - { series: 'ferry_operator_barred{instance="sick"}', values: 1+0x120 }
    alert_rule_test:
      - alertname: OperatorBarred
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: sick, severity: page }
            exp_annotations: { summary: "Quay approves no Payout of its." }
  - interval: 1m
    input_series:
      - { series: 'ferry_operator_benched{instance="well"}', values: 0+0x120 }
      - { series: 'ferry_operator_benched{instance="sick"}', values: 1+0x120 }
    alert_rule_test:
      - { alertname: OperatorBenched, eval_time: 29m }
      - alertname: OperatorBenched
        eval_time: 31m
        exp_alerts:
          - exp_labels: { instance: sick, severity: warn }
            exp_annotations: { summary: "It is left out of new plans." }
  - interval: 1m
    input_series:
      - { series: 'ferry_operator_bond_units{instance="well"}', values: 10+0x120 }
      - { series: 'ferry_operator_bond_units{instance="sick"}', values: 9+0x120 }
      - { series: 'ferry_operator_bond_wanted_units{instance="well"}', values: 10+0x120 }
      - { series: 'ferry_operator_bond_wanted_units{instance="sick"}', values: 10+0x120 }
      - { series: 'ferry_operator_bond_units{instance="rotated"}', values: 0+0x120 }
      - { series: 'ferry_operator_bond_wanted_units{instance="rotated"}', values: 10+0x120 }
      - { series: 'ferry_operator_sitting{instance="rotated"}', values: 0+0x120 }
    alert_rule_test:
      - { alertname: OperatorBondShort, eval_time: 9m }
      - alertname: OperatorBondShort
        eval_time: 11m
        exp_alerts:
          - exp_labels: { instance: sick, severity: warn }
            exp_annotations: { summary: "Its bond is short, so it may front nothing." }
  - interval: 1m
    input_series:
      - { series: 'ferry_operator_balance_units{instance="well"}', values: 250+0x120 }
      - { series: 'ferry_operator_balance_units{instance="sick"}', values: 249+0x120 }
      - { series: 'ferry_operator_batch_max_units{instance="well"}', values: 250+0x120 }
      - { series: 'ferry_operator_batch_max_units{instance="sick"}', values: 250+0x120 }
    alert_rule_test:
      - { alertname: OperatorCoinsLow, eval_time: 59m }
      - alertname: OperatorCoinsLow
        eval_time: 61m
        exp_alerts:
          - exp_labels: { instance: sick, severity: warn }
            exp_annotations: { summary: "It couldn't front a full batch." }
  - interval: 1m
    input_series:
      - { series: 'ferry_operator_seeds{instance="well"}', values: 48+0x120 }
      - { series: 'ferry_operator_seeds{instance="sick"}', values: 47+0x120 }
      - { series: 'ferry_operator_seeds_wanted{instance="well"}', values: 48+0x120 }
      - { series: 'ferry_operator_seeds_wanted{instance="sick"}', values: 48+0x120 }
    alert_rule_test:
      - { alertname: OperatorSeedsShort, eval_time: 99m }
      - alertname: OperatorSeedsShort
        eval_time: 101m
        exp_alerts:
          - exp_labels: { instance: sick, severity: page }
            exp_annotations: { summary: "It is short of stake outputs, and may be left out of lots." }
