# GH1: An HTTP/2 call that waits for room holds its body unpaid

Component: Node runtime
Status: fixed
Tests: `each_connection_is_charged_what_it_costs_and_plain_use_little_more`

## How it showed

A review found that a `DATA` frame is priced at 640 bytes whatever its length, while HTTP/2's window lets a MiB wait unread. A call waits for room for up to a second, and reads nothing meanwhile.

The first test of this passed with no fix. Each frame raised the connection's own price, and waiting to pay that stopped the reading. So the test now sends an earlier call that pays for the frames' slots. The waiting call then held 493 KiB of a 512 KiB body.

## The fix

A connection isn't read while one of its calls waits for room before or during its body. The bytes stay in the kernel's buffers and with the caller. Other calls on that connection wait too, for a second at most, and only on a full server.

| not chosen | why |
| --- | --- |
| Price a frame by its length | A connection's price never falls, so each member that once sent a large graph would pay a MiB for good. |
| A smaller window | It would slow every large upload on a long link, and still leave that much unpaid. |
