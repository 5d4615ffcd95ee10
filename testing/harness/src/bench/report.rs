//! A run's numbers, and whether they meet the scenario's limits.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;
use std::time::Duration;

use adversary::Cheat;
use anyhow::ensure;
use serde_json::Value;

use super::crowd::Hearing;
use super::faults::Restarts;
use super::meter::{HARNESS, ROLES, Reading};
use super::progress::Drain;
use crate::bridge::{Blueprint, KEELCHAIN, LENDER, OPERATOR, SEQUENCER, WATCHER};
use crate::quay::RELAY;
use crate::scenario::{Effect, Fault, Scenario};

/// The report, in a run's folder.
pub const REPORT_FILE: &str = "report.json";
/// Stands for an endless wait in JSON, which has no infinity.
const ENDLESS: f64 = 1e18;
/// Must be 0, unless a scenario whose faults suspend the two hours gives it a limit.
const LATE_EXCUSED: &str = "withdrawals_late_excused";
/// Pauses are left out of every wait. More than this could hide a stall that breaks a promise.
const PAUSES_LIMIT: (&str, f64) = ("machine_paused_ms", 20_000.0);
const MACHINE_EVENTS: [(&str, &str); 2] = [
    ("machine_paused_ms", "the whole machine stood still for"),
    ("machine_clock_stepped_ms", "the machine's wall clock was stepped, as after a pause, by"),
];
const MIB: f64 = (1 << 20) as f64;

/// What the harness knows of a run that the record doesn't hold.
#[derive(Debug, Default)]
pub(super) struct Measured {
    pub reading: Reading,
    pub hearing: Hearing,
    pub pace: Duration,
    /// Planned, then injected.
    pub faults: (usize, usize),
    pub restarts: Restarts,
    /// How often each cheat was tried.
    pub attempts: BTreeMap<Cheat, u64>,
    /// The syncs that were held up, then those of them that stalled.
    pub slowed_syncs: (usize, usize),
    pub unfunded: u64,
    pub drain: Drain,
    /// A node that ended by itself.
    pub crash: Option<anyhow::Error>,
}

/// The result of a run.
#[derive(Debug, Clone)]
pub struct Report {
    name: String,
    seed: u64,
    /// Every number, by its key. A wait that never ended is infinite.
    pub numbers: BTreeMap<String, f64>,
    /// Broken promises, unfinished work, faults that weren't injected and upper limits exceeded.
    failures: Vec<String>,
    /// Lower limits that weren't reached.
    shortfalls: Vec<String>,
}

/// Refuses a limit on a number that no report has.
pub(super) fn check_limits(scenario: &Scenario, blueprint: &Blueprint) -> anyhow::Result<()> {
    let own = own_numbers(scenario, blueprint, &Measured::default(), 0.0);
    for (key, limit) in scenario.expect.iter().chain(&scenario.expect_min) {
        let is_known = own.contains_key(key) || audit::NUMBERS.contains(&key.as_str());
        ensure!(is_known, "`{key}` has a limit, but is not one of the report's numbers");
        ensure!(!limit.is_nan(), "the limit on `{key}` is not a number");
    }
    Ok(())
}

impl Report {
    /// Audits the record in `folder`.
    pub(super) fn make(
        scenario: &Scenario,
        blueprint: &Blueprint,
        measured: Measured,
        folder: &Path,
    ) -> anyhow::Result<Self> {
        let audit::Findings { mut numbers, violations, unfinished, misstated } =
            audit::check(folder)?;
        numbers.extend(own_numbers(scenario, blueprint, &measured, numbers["crossings"]));

        let mut failures: Vec<_> = violations.iter().map(ToString::to_string).collect();
        failures.extend(unfinished.iter().map(|work| format!("unfinished: {work}")));
        failures.extend(misstated.iter().map(|what| format!("misstated: {what}")));
        failures.extend(measured.crash.map(|crash| format!("{crash:#}")));
        if let (planned, injected) = measured.faults
            && planned != injected
        {
            failures.push(format!("{injected} of {planned} faults were injected"));
        }
        let must_be_zero = [
            "violations",
            "unfinished",
            "news_missed",
            "news_wrong",
            "false_claims_reimbursed",
            "honest_operator_loss_coins",
            "lender_loss_over_limits_coins",
        ];
        let bribes = |it: &Fault| matches!(&it.effect, Effect::Cheat(it) if it.how.contains(&Cheat::BribeMiners));
        let unless_bribed = (!scenario.faults.iter().any(bribes)).then_some("false_claims_matured");
        let must_be_zero = must_be_zero.into_iter().chain(unless_bribed);
        let unless_allowed = (!scenario.expect.contains_key(LATE_EXCUSED)).then_some(LATE_EXCUSED);
        let must_be_zero = must_be_zero.chain(unless_allowed);
        let limits = scenario.expect.iter().map(|(key, most)| (key.as_str(), *most));
        for (key, most) in must_be_zero.map(|key| (key, 0.0)).chain(limits).chain([PAUSES_LIMIT]) {
            if numbers[key].partial_cmp(&most).is_none_or(|order| order.is_gt()) {
                failures.push(format!("{key} is {}, over its limit of {most}", numbers[key]));
            }
        }
        let shortfalls = (scenario.expect_min.iter())
            .filter(|(key, least)| {
                numbers[*key].partial_cmp(least).is_none_or(|order| order.is_lt())
            })
            .map(|(key, least)| format!("{key} is {}, under its limit of {least}", numbers[key]))
            .collect();
        Ok(Self { name: scenario.name.clone(), seed: scenario.seed, numbers, failures, shortfalls })
    }

    /// Whether every promise held and every limit was met.
    pub fn passed(&self) -> bool {
        self.carried_its_load() && self.shortfalls.is_empty()
    }

    /// As [`Report::passed`], but for the lower limits, which are written for one load.
    pub fn carried_its_load(&self) -> bool {
        self.failures.is_empty()
    }

    /// Writes it as one flat JSON object.
    pub fn save(&self, folder: &Path) -> anyhow::Result<()> {
        let mut fields: serde_json::Map<_, _> =
            self.numbers.iter().map(|(key, number)| (key.clone(), to_json(*number))).collect();
        fields.insert("name".to_owned(), self.name.clone().into());
        fields.insert("seed".to_owned(), self.seed.into());
        fields.insert("passed".to_owned(), u8::from(self.passed()).into());
        Ok(std::fs::write(folder.join(REPORT_FILE), format!("{:#}\n", Value::from(fields)))?)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (key, number) in &self.numbers {
            writeln!(out, "{key:34} {}", (number * 1e3).round() / 1e3)?;
        }
        for (key, what) in MACHINE_EVENTS.iter().filter(|(key, _)| self.numbers[*key] > 0.0) {
            writeln!(out, "NOTE {what} {} ms, which is in no wait", self.numbers[*key])?;
        }
        self.failures
            .iter()
            .chain(&self.shortfalls)
            .try_for_each(|it| writeln!(out, "FAILED {it}"))?;
        let verdict = if self.passed() { "passed" } else { "failed" };
        write!(out, "{} {verdict} on seed {}", self.name, self.seed)
    }
}

fn to_json(number: f64) -> Value {
    let number = if number.is_nan() { ENDLESS } else { number.clamp(-ENDLESS, ENDLESS) };
    if number.fract() == 0.0 { (number as i64).into() } else { number.into() }
}

fn own_numbers(
    scenario: &Scenario,
    blueprint: &Blueprint,
    measured: &Measured,
    crossings: f64,
) -> BTreeMap<String, f64> {
    let reading = &measured.reading;
    let usage = |role| reading.usage.get(role).copied().unwrap_or_default();
    let cpu_ms = |role| usage(role).cpu.as_secs_f64() * 1e3;
    let per_crossing = |total: f64| if crossings > 0.0 { total / crossings } else { 0.0 };
    let numbers = [
        ("processes", reading.processes as f64),
        ("faults_planned", measured.faults.0 as f64),
        ("faults_injected", measured.faults.1 as f64),
        ("syncs_slowed", measured.slowed_syncs.0 as f64),
        ("syncs_stalled", measured.slowed_syncs.1 as f64),
        ("cpu_ms_per_crossing", per_crossing(ROLES.map(cpu_ms).iter().sum())),
        ("disk_bytes_per_crossing", per_crossing(reading.disk_bytes as f64)),
        ("block_ms_actual", measured.pace.as_secs_f64() * 1e3),
        ("requests_unfunded", measured.unfunded as f64),
        ("drain_blocks_used", measured.drain.blocks.into()),
        ("drain_blocks_hurried", measured.drain.hurried_blocks.into()),
        ("load", scenario.load),
        ("link_packets", reading.packets.offered as f64),
        ("link_packets_lost", reading.packets.lost as f64),
        ("link_packets_overflowed", reading.packets.overflowed as f64),
        ("link_packets_late", reading.packets.late as f64),
    ];
    let by_role = [SEQUENCER, OPERATOR, WATCHER, LENDER, RELAY, KEELCHAIN, HARNESS]
        .into_iter()
        .flat_map(|role| {
            [
                (format!("rss_mib_max_{role}"), usage(role).peak_rss_bytes as f64 / MIB),
                (format!("cpu_seconds_{role}"), cpu_ms(role) / 1e3),
            ]
        });
    let attempts = Cheat::ON_CLUSTERS.iter().map(|how| {
        (format!("attempts_{how}"), measured.attempts.get(how).copied().unwrap_or(0) as f64)
    });
    let by_role = by_role.chain(reading.machine_numbers(scenario.block()));
    let by_role = by_role.chain(measured.restarts.numbers());
    let named = numbers.into_iter().chain(settings(blueprint)).chain(measured.hearing.numbers());
    named.map(|(key, number)| (key.to_owned(), number)).chain(by_role).chain(attempts).collect()
}

/// What the bridge ran with, so that two reports can be compared.
fn settings(blueprint: &Blueprint) -> Vec<(&'static str, f64)> {
    let params = &blueprint.settings.params;
    vec![
        ("burial_blocks", params.burial_blocks.into()),
        ("release_blocks", params.release_blocks.into()),
        ("take_blocks", params.take_blocks.into()),
        ("refund_blocks", params.refund_blocks.into()),
        ("reclaim_blocks", params.reclaim_blocks.into()),
        ("escape_blocks", params.escape_blocks.into()),
        ("lot_max_coins", params.lot_max.to_btc()),
        ("deposits_per_sweep", blueprint.settings.deposits_per_sweep.into()),
        ("lanes", blueprint.lanes as f64),
        ("watchers_mirror_one_in", blueprint.mirror_one_in().get().into()),
    ]
}
