# For `ferry wallet serve`. docs/reference/wallet-service.md says how to scrape it, and what to do.
# After a change: promtool test rules deploy/prometheus/wallet-alerts.test.yml
groups:
  - name: A wallet service
    rules:
      - alert: WalletServiceDown
        expr: up{job="ferry-wallet"} == 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "It does not answer." }
      - alert: BridgeHalted
        expr: ferry_wallet_problem{subject=~"start|bridge"} == 1
        for: 2m
        labels: { severity: page }
        annotations: { summary: "Quay has halted, or the bridge stands still." }
      - alert: PayoutsLate
        expr: ferry_wallet_overdue_payouts > 0
        labels: { severity: page }
        annotations: { summary: "A payout is not mined after 12 blocks." }
      - alert: PayoutsHeld
        expr: ferry_wallet_payouts{state="held"} > 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "A payout lacks coins or the hot key's limit." }
      - alert: BalanceLow
        expr: >
          ferry_wallet_balance_units < ferry_wallet_low_balance_units
          or predict_linear(ferry_wallet_balance_units[6h], 6 * 3600) < 0
        for: 5m
        labels: { severity: warn }
        annotations: { summary: "The balance is under --low-balance, or will run out in six hours." }
      - alert: DailyLimitLow
        expr: ferry_wallet_daily_limit_left_units < ferry_wallet_daily_limit_units / 10
        for: 5m
        labels: { severity: warn }
        annotations: { summary: "The hot key has under a tenth of its daily limit left." }
      - alert: DepositsLate
        expr: ferry_wallet_overdue_deposits > 0
        labels: { severity: warn }
        annotations: { summary: "A deposit is not credited after 12 blocks." }
      - alert: WalletProblem
        expr: ferry_wallet_problem{subject!~"start|bridge|held"} == 1
        for: 10m
        labels: { severity: warn }
        annotations: { summary: "/v1/status has a problem, whose subject the label names." }
