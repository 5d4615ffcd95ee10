# Each alert has a section of the same name in docs/operating/runbook.md. The times suppose 10-minute blocks.
# After a change: promtool test rules deploy/prometheus/alerts.test.yml
groups:
  - name: Any node
    rules:
      - alert: NodeDown
        expr: up{job="ferry"} == 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "It does not answer." }
      - alert: NodeNotReady
        expr: ferry_ready == 0
        for: 15m
        labels: { severity: page }
        annotations: { summary: "It is up, but has not caught up." }
      - alert: NodeAlarm
        expr: ferry_alarm == 1
        labels: { severity: page }
        annotations: { summary: "It has raised an alarm, which the label `name` names." }
      - alert: NodeLagging
        expr: ferry_quay_lag_blocks > 100
        for: 5m
        labels: { severity: warn }
        annotations: { summary: "It can't execute Quay's blocks as fast as they come." }
  - name: The ledgers
    rules:
      - alert: QuayStalled
        expr: changes(ferry_quay_height[2m]) == 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "It has seen no new block of Quay." }
      - alert: KeelchainStalled
        expr: >
          changes(ferry_keelchain_height[10m]) == 0
          or changes(ferry_watched_height[10m]) == 0
          or (changes(ferry_vault_counted_height[10m]) == 0 and changes(ferry_quay_height[10m]) > 0)
        for: 90m
        labels: { severity: page }
        annotations: { summary: "It has seen no new block of Keelchain for 100 minutes." }
      - alert: LedgersApart
        expr: abs(ferry_keelchain_height - ferry_quay_keelchain_height) > 1
        for: 5m
        labels: { severity: page }
        annotations: { summary: "Quay and this node disagree on Keelchain's height." }
      - alert: TurnsFailing
        expr: ferry_backoff > 0
        for: 15m
        labels: { severity: warn }
        annotations: { summary: "The sequencers' timeouts stay raised." }
      - alert: SealMarginGone
        expr: ferry_seal_margin == 0 and ferry_epoch > 0
        for: 60m
        labels: { severity: warn }
        annotations: { summary: "An old seal needs every one of its remaining keys." }
      - alert: WithdrawalsLate
        expr: ferry_batch_wait_blocks >= 6
        labels: { severity: page }
        annotations: { summary: "A batch has used half of its 2 hours." }
  - name: The vault
    rules:
      - alert: VaultShort
        expr: ferry_vault_owed_units > ferry_vault_buried_units
        for: 2m
        labels: { severity: page }
        annotations: { summary: "Quay owes more than the vault holds." }
      - alert: BreachRecorded
        expr: ferry_breaches_recorded > 0
        labels: { severity: page }
        annotations: { summary: "Quay has recorded a stolen lot or a rogue seal." }
      - alert: DepositLost
        expr: ferry_rosters_with_lost_deposits > 0
        labels: { severity: page }
        annotations: { summary: "A deposit was spent by neither its Sweep nor its Refund." }
      - alert: ClaimUnanswered
        expr: ferry_open_claims > 0
        for: 20m
        labels: { severity: warn }
        annotations: { summary: "A claim has no Release." }
      - alert: ChallengeOverdue
        expr: ferry_overdue_claims > 0
        labels: { severity: page }
        annotations: { summary: "A claim that should have been killed is still open." }
      - alert: MirrorIncomplete
        expr: ferry_mirror_complete == 0
        for: 30m
        labels: { severity: page }
        annotations: { summary: "Its watcher lacks the graphs of some lots." }
  - name: An operator
    rules:
      - alert: OperatorUnseated
        expr: ferry_operator_sitting == 0 and on (instance) ferry_ready == 1
        for: 5m
        labels: { severity: page }
        annotations: { summary: "It was ejected, or has given up its seat." }
      - alert: OperatorBarred
        expr: ferry_operator_barred == 1
        labels: { severity: page }
        annotations: { summary: "Quay approves no Payout of its." }
      - alert: OperatorBenched
        expr: ferry_operator_benched == 1
        for: 30m
        labels: { severity: warn }
        annotations: { summary: "It is left out of new plans." }
      - alert: OperatorBondShort
        expr: ferry_operator_bond_units < ferry_operator_bond_wanted_units unless on (instance) ferry_operator_sitting == 0
        for: 10m
        labels: { severity: warn }
        annotations: { summary: "Its bond is short, so it may front nothing." }
      - alert: OperatorCoinsLow
        expr: ferry_operator_balance_units < ferry_operator_batch_max_units
        for: 60m
        labels: { severity: warn }
        annotations: { summary: "It couldn't front a full batch." }
      - alert: OperatorSeedsShort
        expr: ferry_operator_seeds < ferry_operator_seeds_wanted
        for: 100m
        labels: { severity: page }
        annotations: { summary: "It is short of stake outputs, and may be left out of lots." }
