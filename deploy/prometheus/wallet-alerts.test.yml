# promtool test rules deploy/prometheus/wallet-alerts.test.yml
# In each test the service `sick` is just over the line and `well` is just short of it. The alert must
# fire for `sick` alone, and not before its time.
rule_files: [wallet-alerts.yml]
evaluation_interval: 1m

tests:
  - interval: 1m
    input_series:
      - { series: 'up{instance="well", job="ferry-wallet"}', values: 1+0x60 }
      - { series: 'up{instance="sick", job="ferry-wallet"}', values: 0+0x60 }
    alert_rule_test:
      - { alertname: WalletServiceDown, eval_time: 1m }
      - alertname: WalletServiceDown
        eval_time: 3m
        exp_alerts:
          - exp_labels: { instance: sick, job: ferry-wallet, severity: page }
            exp_annotations: { summary: "It does not answer." }
  - interval: 1m
    input_series:
      - { series: 'ferry_wallet_problem{instance="well", subject="bridge"}', values: 0+0x60 }
      - { series: 'ferry_wallet_problem{instance="sick", subject="bridge"}', values: 1+0x60 }
    alert_rule_test:
      - { alertname: BridgeHalted, eval_time: 1m }
      - alertname: BridgeHalted
        eval_time: 3m
        exp_alerts:
          - exp_labels: { instance: sick, subject: bridge, severity: page }
            exp_annotations: { summary: "Quay has halted, or the bridge stands still." }
  - interval: 1m
    input_series:
      - { series: 'ferry_wallet_overdue_payouts{instance="well"}', values: 0+0x60 }
      - { series: 'ferry_wallet_overdue_payouts{instance="sick"}', values: 1+0x60 }
    alert_rule_test:
      - alertname: PayoutsLate
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: sick, severity: page }
            exp_annotations: { summary: "A payout is not mined after 12 blocks." }
  - interval: 1m
    input_series:
      - { series: 'ferry_wallet_payouts{instance="well", state="held"}', values: 0+0x60 }
      - { series: 'ferry_wallet_payouts{instance="sick", state="held"}', values: 1+0x60 }
    alert_rule_test:
      - { alertname: PayoutsHeld, eval_time: 1m }
      - alertname: PayoutsHeld
        eval_time: 3m
        exp_alerts:
          - exp_labels: { instance: sick, state: held, severity: page }
            exp_annotations: { summary: "A payout lacks coins or the hot key's limit." }
  - interval: 1m
    input_series:
      - { series: 'ferry_wallet_balance_units{instance="well"}', values: 100+0x60 }
      - { series: 'ferry_wallet_balance_units{instance="sick"}', values: 99+0x60 }
      - { series: 'ferry_wallet_low_balance_units{instance="well"}', values: 100+0x60 }
      - { series: 'ferry_wallet_low_balance_units{instance="sick"}', values: 100+0x60 }
    alert_rule_test:
      - { alertname: BalanceLow, eval_time: 4m }
      - alertname: BalanceLow
        eval_time: 6m
        exp_alerts:
          - exp_labels: { instance: sick, severity: warn }
            exp_annotations: { summary: "The balance is under --low-balance, or will run out in six hours." }
  - interval: 1m
    input_series:
      - { series: 'ferry_wallet_balance_units{instance="well"}', values: 400-1x60 }
      - { series: 'ferry_wallet_balance_units{instance="sick"}', values: 350-1x60 }
    alert_rule_test:
      - { alertname: BalanceLow, eval_time: 4m }
      - alertname: BalanceLow
        eval_time: 10m
        exp_alerts:
          - exp_labels: { instance: sick, severity: warn }
            exp_annotations: { summary: "The balance is under --low-balance, or will run out in six hours." }
  - interval: 1m
    input_series:
      - { series: 'ferry_wallet_daily_limit_left_units{instance="well"}', values: 10+0x60 }
      - { series: 'ferry_wallet_daily_limit_left_units{instance="sick"}', values: 9+0x60 }
      - { series: 'ferry_wallet_daily_limit_units{instance="well"}', values: 100+0x60 }
      - { series: 'ferry_wallet_daily_limit_units{instance="sick"}', values: 100+0x60 }
    alert_rule_test:
      - { alertname: DailyLimitLow, eval_time: 4m }
      - alertname: DailyLimitLow
        eval_time: 6m
        exp_alerts:
          - exp_labels: { instance: sick, severity: warn }
            exp_annotations: { summary: "The hot key has under a tenth of its daily limit left." }
  - interval: 1m
    input_series:
      - { series: 'ferry_wallet_overdue_deposits{instance="well"}', values: 0+0x60 }
      - { series: 'ferry_wallet_overdue_deposits{instance="sick"}', values: 1+0x60 }
    alert_rule_test:
      - alertname: DepositsLate
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: sick, severity: warn }
            exp_annotations: { summary: "A deposit is not credited after 12 blocks." }
  - interval: 1m
    input_series:
      - { series: 'ferry_wallet_problem{instance="well", subject="webhook"}', values: 0+0x60 }
      - { series: 'ferry_wallet_problem{instance="sick", subject="webhook"}', values: 1+0x60 }
    alert_rule_test:
      - { alertname: WalletProblem, eval_time: 9m }
      - alertname: WalletProblem
        eval_time: 11m
        exp_alerts:
          - exp_labels: { instance: sick, subject: webhook, severity: warn }
            exp_annotations: { summary: "/v1/status has a problem, whose subject the label names." }
