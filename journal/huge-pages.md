# Huge pages

**A watcher gives up transparent huge pages as it starts, and any other node does once it has passed 896 MiB.** Both then return freed memory after 0.4 s in place of 4.

## The problem

A watcher took 73 MiB against a limit of 64, and a sequencer with [ten million wallets](ten-million-wallets.md) 1,940 against 1,536. Of a watcher's 65 MiB, 34 were the program's own file and 26 were huge pages.
In a sequencer at the peak, the allocator's sampling profiler (`MIMALLOC_PROFILE`) found about 380 MiB live in 860 resident.

## Options

One cluster with ten million wallets played 45 blocks on a shared, overloaded machine, with other settings in each node. Figures are the highest of samples a second apart, in MiB.

| | a sequencer | a watcher |
| --- | ---: | ---: |
| Huge pages. The sequencer was being profiled | 1,511 | 59, in another run |
| None | 1,348 | 45 |
| None, and freed memory goes back after 0.1 s | 1,276 | |

Turning them off everywhere is one line, but [costs about 4% of the CPU](memory.md#with-the-bounds-set-low), which a small node lacks more than memory. A setting would leave it to owners, who can't know when to change it.

## The result

`thousand` was cut to 4 sequencers and 48 watchers, of which every other one ran the earlier build. The largest of those took 66 MiB, and of the rest **54**, through 100 false claims.
The machine was filled ten times over, so the run failed on late and unfinished work. The whole scenario was not run again.

## What it costs

A large node pays that 4%, which we didn't measure again. **So does any member that has run for long at the peak**, after about 750 blocks for a sequencer. Short benchmarks of the CPU don't show it.
The change is never undone, even if a flood caused it. In [the long run](memory.md#two-thousand-blocks) it took 100 to 190 MiB off each sequencer within a minute.
