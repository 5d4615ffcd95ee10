# The growth test, 20 times in a row

Each figure is the MiB by which one flood grew a sequencer; the limit is 256. The machine was compiling and running other tests. See [N980](../bugs/N980-a-flood-of-documents.md).

## With connections charged for their peak

This build did not yet close a caller's idle connections to make room. All 20 passed.

| run | bodies that never end | heads that never end | documents on every connection | documents once all have connected | idle after a byte a frame | idle after many calls | refusals that nobody takes | headers of one byte | bodies that never begin | reads of empty keys | a peer's largest messages |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | 140 | 56 | 61 | 116 | 48 | 67 | 100 | 79 | 37 | 72 | 31 |
| 2 | 136 | 52 | 114 | 146 | 50 | 72 | 116 | 78 | 46 | 80 | 32 |
| 3 | 136 | 52 | 103 | 102 | 50 | 74 | 100 | 90 | 48 | 88 | 36 |
| 4 | 140 | 52 | 122 | 130 | 54 | 66 | 108 | 82 | 46 | 94 | 35 |
| 5 | 140 | 54 | 92 | 118 | 56 | 65 | 98 | 78 | 46 | 84 | 31 |
| 6 | 140 | 56 | 60 | 86 | 50 | 97 | 92 | 84 | 50 | 80 | 36 |
| 7 | 140 | 58 | 78 | 82 | 52 | 72 | 122 | 74 | 34 | 80 | 31 |
| 8 | 138 | 54 | 66 | 102 | 50 | 60 | 84 | 82 | 46 | 84 | 31 |
| 9 | 142 | 52 | 92 | 96 | 50 | 66 | 90 | 80 | 46 | 84 | 66 |
| 10 | 144 | 50 | 74 | 80 | 56 | 68 | 114 | 82 | 50 | 86 | 32 |
| 11 | 146 | 54 | 71 | 112 | 48 | 70 | 102 | 80 | 48 | 78 | 34 |
| 12 | 140 | 56 | 76 | 80 | 54 | 73 | 92 | 106 | 40 | 72 | 38 |
| 13 | 140 | 60 | 78 | 74 | 52 | 71 | 82 | 80 | 46 | 74 | 31 |
| 14 | 142 | 52 | 82 | 110 | 54 | 73 | 81 | 80 | 40 | 78 | 32 |
| 15 | 140 | 54 | 62 | 78 | 54 | 71 | 110 | 78 | 50 | 78 | 31 |
| 16 | 144 | 52 | 56 | 71 | 52 | 74 | 98 | 80 | 38 | 72 | 34 |
| 17 | 146 | 48 | 56 | 86 | 52 | 70 | 90 | 80 | 46 | 74 | 36 |
| 18 | 142 | 56 | 59 | 66 | 50 | 72 | 92 | 80 | 46 | 70 | 36 |
| 19 | 151 | 52 | 78 | 98 | 52 | 75 | 74 | 76 | 48 | 72 | 33 |
| 20 | 142 | 58 | 77 | 94 | 54 | 71 | 99 | 82 | 36 | 78 | 39 |
