# GC4: Some stuck Keelchain payments have no way out in the web wallet

Component: Web app
Status: fixed
Tests: `a stuck cancellation is sped up, and a deposit from its coins is sped up and given up`, `while Quay is down a stuck deposit is sped up and given up`, `a stuck payment from Send is sped up and given up, and its change is not promised`, `a deposit that another browser gave up holds up no new one`, `coins that are held to repay a lender are not in the balance`, and their likes in the TypeScript client's `stuck.test.ts`

An independent test used the page on a devnet whose mining was paused and whose fees were raised. No coin was lost or paid twice.

| What it saw | Cause | Fix |
| --- | --- | --- |
| A deposit made after giving one up could be neither sped up nor given up, and its fee ignored its parent. | It spends the unmined cancellation, so that the two deposits conflict, and the payer looked only at mined coins. | The payer sees its outputs in the mempool too. A payment adds what its unmined ancestors lack of the going rate (CPFP), and a replacement outbids the original's own fee. |
| A stuck cancellation had no button. | Nothing listed it. | Giving the payment up again replaces the cancellation. |
| While Quay was down, a stuck deposit lost both buttons. | The outage replaced the state that shows them. And replacing a deposit first asks Quay whether a lender has paid for it. | The state stays. If Quay doesn't answer, a deposit that the wallet never saw mined is replaced anyway. |
| A stuck payment from Send had no buttons, and its change was promised for the next block. | Only deposits were compared with the going rate. | Every listed payment is. |
| The balance counted coins that the wallet wouldn't spend. | They belong to a dropped deposit that a lender has paid for. | They are shown apart, and the notice says why. |
| A deposit given up in another browser showed as dropped, and blocked new ones. | A cancellation by another copy counted as any other rival. | The page gives it up too, which signs nothing. The client still lists it in `dropped()`, since a program that was told "paid" must hear of it. |

**What the outage rule costs.** A deposit could be mined, advanced and reorged while the page is closed, and then be given up while Quay is down. The lender then loses its advance, as it does to any depositor who takes back a reorged deposit. Refusing, as the command line does, would hold every stuck deposit through an outage for that rare case. Each such action first waits 12 seconds for Quay.

## Smaller faults, fixed with these

- A given-up deposit was listed as a payment to a stranger.
- "Your deposit was sent" kept the old amount after a higher fee came out of it.
- Activity was grouped by kind, and lacked coins received on Keelchain. A scan shows only unspent coins, so the page remembers the newest 20 transactions that it has seen. Crossings are dated by their Keelchain block.
- A rejected withdrawal was both "turned down" and "could still be made", with no new quote. This one has no test.
- The last payee stayed in the withdrawal form.
- A warning said that no deposit was getting through when they had only been slow. This one has no test.
- "0,5" was refused. "1,500" still is, by a message that gives both readings.
- Since [a relay passes on all dust](VP5-a-relay-hides-small-coins.md), the page draws only the 20 largest deposits that are too small to cross, and counts the rest. This one has no test.
