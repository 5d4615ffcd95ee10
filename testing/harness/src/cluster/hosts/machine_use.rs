//! What a whole machine uses, the kernel's work on its network included.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

/// The kernel's counters at one moment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Sample {
    cores: usize,
    busy_ticks: u64,
    all_ticks: u64,
    /// All but what is free or could be freed at once.
    memory_bytes: u64,
}

/// A sample as it was received.
pub(super) struct Heard {
    pub at: Instant,
    /// Tells one start of the host from the next.
    pub life: u64,
    pub sample: Sample,
}

/// One machine's use over a stretch of time.
#[derive(Clone, Debug, PartialEq)]
pub struct MachineUse {
    /// How many cores it has.
    pub cores: usize,
    /// How many were busy, on average.
    pub busy_cores_mean: f64,
    /// The same, between the two samples that had the most.
    pub busy_cores_max: f64,
    /// The most memory that was in use.
    pub memory_bytes_max: u64,
    /// If its host was started again: when it was last heard from before that, from the stretch's start.
    pub lost_after: Option<Duration>,
}

impl Sample {
    pub fn take() -> Self {
        let read = |file| std::fs::read_to_string(file).unwrap_or_default();
        Self::parse(&read("/proc/stat"), &read("/proc/meminfo"))
    }

    fn parse(stat: &str, meminfo: &str) -> Self {
        let number = |word: &str| word.parse::<u64>().unwrap_or(0);
        let mut words = stat.split_whitespace().skip(1);
        let [user, nice, system, idle, waiting, irq, soft_irq, stolen] =
            [(); 8].map(|()| words.next().map_or(0, number));
        let kib = |name| {
            meminfo.split_whitespace().skip_while(|word| *word != name).nth(1).map_or(0, number)
        };
        let busy_ticks = user + nice + system + irq + soft_irq;
        Self {
            cores: stat.matches("\ncpu").count(),
            busy_ticks,
            all_ticks: busy_ticks + idle + waiting + stolen,
            memory_bytes: kib("MemTotal:").saturating_sub(kib("MemAvailable:")) << 10,
        }
    }
}

impl MachineUse {
    /// Sums up the samples that came at `start` or later. A reboot resets the counters, so only
    /// samples of one life are compared.
    pub(super) fn since(start: Instant, heard: &[Heard]) -> Option<Self> {
        let heard = &heard[heard.partition_point(|it| it.at < start)..];
        let cores = heard.last()?.sample.cores;
        let (steps, restarts): (Vec<_>, Vec<_>) =
            heard.iter().zip(&heard[1..]).partition(|(old, new)| old.life == new.life);
        let ticks = steps.iter().map(|(old, new)| {
            let (old, new) = (old.sample, new.sample);
            (
                new.busy_ticks.saturating_sub(old.busy_ticks),
                new.all_ticks.saturating_sub(old.all_ticks),
            )
        });
        let busy_cores = |(busy, all): (u64, u64)| (cores as u64 * busy) as f64 / all.max(1) as f64;
        let total = ticks.clone().fold((0, 0), |sum, step| (sum.0 + step.0, sum.1 + step.1));
        Some(Self {
            cores,
            busy_cores_mean: busy_cores(total),
            busy_cores_max: ticks.map(busy_cores).fold(0.0, f64::max),
            memory_bytes_max: heard.iter().map(|it| it.sample.memory_bytes).max()?,
            lost_after: restarts.first().map(|(last, _)| last.at - start),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn use_is_counted_from_the_start_and_through_a_reboot() {
        let (began, second) = (Instant::now(), Duration::from_secs(1));
        let rows = [
            (1, 0, 0, 100),
            (1, 200, 0, 900),
            (1, 250, 150, 600),
            (2, 0, 10, 800),
            (2, 150, 60, 700),
        ];
        let heard = (0..).zip(rows).map(|(nth, (life, busy, idle, free))| {
            let stat = format!("cpu  {busy} 0 0 {idle} 0 0 0 0 0 0\ncpu0 1\ncpu1 1\nintr 5");
            let meminfo = format!("MemTotal: 1000 kB\nMemFree: 1 kB\nMemAvailable: {free} kB");
            Heard { at: began + second * nth, life, sample: Sample::parse(&stat, &meminfo) }
        });
        let expected = MachineUse {
            cores: 2,
            busy_cores_mean: 1.0,
            busy_cores_max: 1.5,
            memory_bytes_max: 400 << 10,
            lost_after: Some(second),
        };
        assert_eq!(MachineUse::since(began + second, &Vec::from_iter(heard)), Some(expected));
    }
}
