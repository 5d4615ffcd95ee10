# Tracing `bad_week`

CI refused f72f98c4 since the deposits' p99 was 13 blocks, against a limit of 12. One block has over 1% of the deposits, so that p99 is the wait of the unluckiest block. The least is 7.
