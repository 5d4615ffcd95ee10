# N381: A TypeScript payment from many coins fails with "doesn't answer" on a slow machine

Component: TypeScript client
Status: fixed
Tests: `a call on a connection that the node has closed is made once more`

A test that pays from 253 coins failed once on a busy machine, and passed alone. With four copies on one core it failed 12 times of 12.

Signing blocked the event loop for over 5 s. The node closed the idle connection meanwhile, and `fetch` used it before it had seen that. The payment was saved, so nothing was lost, but the user was told of a node that was up that it didn't answer.

Each of the client's calls to Keelchain is safe to repeat, so one that gets no answer at all is made once more. One that times out is not.

Two tests of a lost answer now lose the repeat too, so that the wallet still meets the loss. Their assertions are the same.
