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

## With idle connections closed to make room

All 20 passed.

| run | bodies that never end | heads that never end | documents on every connection | documents once all have connected | idle after a byte a frame | idle after many calls | refusals that nobody takes | headers of one byte | bodies that never begin | reads of empty keys | a peer's largest messages |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | 144 | 50 | 74 | 63 | 79 | 63 | 100 | 84 | 36 | 80 | 32 |
| 2 | 145 | 52 | 78 | 74 | 79 | 76 | 102 | 82 | 38 | 76 | 33 |
| 3 | 140 | 56 | 100 | 82 | 78 | 72 | 110 | 80 | 48 | 78 | 36 |
| 4 | 150 | 58 | 76 | 104 | 68 | 71 | 88 | 84 | 48 | 72 | 34 |
| 5 | 145 | 56 | 84 | 54 | 54 | 71 | 116 | 82 | 52 | 74 | 35 |
| 6 | 144 | 58 | 92 | 84 | 52 | 68 | 98 | 84 | 50 | 84 | 46 |
| 7 | 138 | 58 | 68 | 81 | 54 | 73 | 90 | 84 | 35 | 75 | 32 |
| 8 | 144 | 52 | 76 | 86 | 84 | 69 | 96 | 84 | 40 | 92 | 33 |
| 9 | 148 | 56 | 89 | 88 | 52 | 76 | 82 | 80 | 30 | 78 | 66 |
| 10 | 142 | 56 | 64 | 78 | 68 | 66 | 88 | 90 | 44 | 84 | 32 |
| 11 | 145 | 52 | 64 | 118 | 52 | 72 | 100 | 79 | 38 | 78 | 32 |
| 12 | 144 | 60 | 80 | 72 | 52 | 66 | 86 | 83 | 34 | 76 | 32 |
| 13 | 139 | 54 | 66 | 68 | 82 | 65 | 75 | 83 | 42 | 82 | 34 |
| 14 | 145 | 54 | 64 | 82 | 52 | 58 | 86 | 83 | 48 | 76 | 32 |
| 15 | 142 | 56 | 91 | 74 | 51 | 76 | 78 | 85 | 25 | 70 | 36 |
| 16 | 149 | 54 | 61 | 89 | 80 | 72 | 84 | 81 | 48 | 84 | 35 |
| 17 | 139 | 52 | 75 | 70 | 52 | 63 | 74 | 76 | 38 | 72 | 33 |
| 18 | 139 | 56 | 54 | 55 | 57 | 65 | 80 | 80 | 40 | 70 | 39 |
| 19 | 146 | 56 | 60 | 90 | 52 | 67 | 76 | 76 | 36 | 82 | 37 |
| 20 | 146 | 58 | 66 | 84 | 79 | 64 | 82 | 78 | 48 | 78 | 32 |
