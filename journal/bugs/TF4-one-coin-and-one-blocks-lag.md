# TF4: One coin and one blocks lag

Status: open
Tests: none

An operator with one UTXO, whose node lags by a block, can take 11 blocks to pay, and more if a reorg comes.

An independent test showed it on the unchanged programs. It was not reached: no fix has been tried, and no test shows it yet.
