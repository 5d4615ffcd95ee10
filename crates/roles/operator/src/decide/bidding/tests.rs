//! Rates are in units a vbyte. The normal rate is 10, the going rate 100, and a Payout has 500 vbytes.

use bitcoin::{Amount, FeeRate, Txid, hashes::Hash};
use params::Market;

use super::{Bid, Contest, Rival, Role};

const VBYTES: u64 = 500;

#[derive(Debug, PartialEq)]
enum Answer {
    Leave,
    Pass,
    Pay(Bid),
}

#[derive(Clone, Copy)]
struct Case(Contest);

fn rate(units: u32) -> FeeRate {
    FeeRate::from_sat_per_vb_u32(units)
}

fn pay(least: u32, enough: u32, offer: u32) -> Answer {
    Answer::Pay(Bid { least: rate(least), enough: rate(enough), offer: rate(offer) })
}

fn aged(age_blocks: u32, open_blocks: u32) -> Case {
    let market = Market { normal: rate(10), floor: rate(1), going: rate(100) };
    Case(Contest {
        market,
        believed_anyway: FeeRate::ZERO,
        age_blocks,
        open_blocks,
        missed_blocks: 0,
        in_time_age_blocks: None,
        most: rate(10_000),
        rival: None,
        may_be_lost: false,
        bribe_percent: 0,
    })
}

fn waited(blocks: u32) -> Case {
    aged(blocks, blocks)
}

/// A spend with these sizes and rates: with its ancestors, and with its descendants.
fn package([(vbytes, rate), (family_vbytes, family_rate)]: [(u64, u64); 2]) -> Rival {
    let [fee, family_fee] = [vbytes * rate, family_vbytes * family_rate].map(Amount::from_sat);
    Rival { txid: Txid::all_zeros(), vbytes, fee, family_vbytes, family_fee }
}

fn paying(rate: u64) -> Rival {
    package([(VBYTES, rate); 2])
}

fn own(signed_at: u32, funds_others: bool) -> Role {
    Role::Own { fee_rate: rate(signed_at), funds_others }
}

impl Case {
    fn market(self, floor: u32, going: u32) -> Self {
        let market = Market { floor: rate(floor), going: rate(going), ..self.0.market };
        Self(Contest { market, ..self.0 })
    }

    fn against(self, role: Role, rival: Rival) -> Self {
        Self(Contest { rival: Some((rival, role)), ..self.0 })
    }

    fn maybe_lost(self) -> Self {
        Self(Contest { may_be_lost: true, ..self.0 })
    }

    fn bribed(self, bribe_percent: u64) -> Self {
        Self(Contest { bribe_percent, ..self.0 })
    }

    fn at_most(self, most: u32) -> Self {
        Self(Contest { most: rate(most), ..self.0 })
    }

    fn missed(self, missed_blocks: u32, in_time_age_blocks: Option<u32>) -> Self {
        Self(Contest { missed_blocks, in_time_age_blocks, ..self.0 }).at_most(102_400)
    }

    fn answer(self) -> Answer {
        match self.0.is_attended() {
            true => Answer::Leave,
            false => self.0.bid(VBYTES).map_or(Answer::Pass, Answer::Pay),
        }
    }
}

#[test]
#[rustfmt::skip]
fn each_contest_gets_the_answer_in_the_table() {
    use {Answer::{Leave, Pass}, Role::{Other, UnwantedVoid}};
    let pin = package([(500, 85), (1_500, 85)]);
    let rich_child = package([(500, 0), (1_000, 100)]);
    let poor_ancestors = package([(2_000, 50), (500, 200)]);
    let table = [
        ("a new batch",                    waited(0),                                              pay(0, 100, 110)),
        ("one block may be bad timing",    waited(1),                                              pay(0, 100, 110)),
        ("each later one doubles",         waited(2),                                              pay(0, 200, 220)),
        ("the top of the ladder",          waited(6),                                              pay(0, 3_200, 3_520)),
        ("and no further",                 waited(11).market(1, 10),                               pay(0, 320, 352)),
        ("a reorg leaves a batch late",    aged(7, 0),                                             pay(0, 400, 440)),
        ("a new spike is waited out",      waited(0).market(1, 5_000),                             pay(0, 200, 220)),
        ("but not by an old batch",        aged(3, 0).market(1, 5_000),                            pay(0, 5_000, 5_500)),
        ("nor is a floor",                 waited(0).market(1_000, 5_000),                         pay(0, 1_000, 1_100)),
        ("a spike is not multiplied",      waited(6).market(1, 1_000),                             pay(0, 2_000, 2_200)),
        ("a rival that pays enough",       waited(1).against(Other, paying(100)),                  Leave),
        ("one that just doesn't",          waited(0).against(Other, paying(99)),                   pay(101, 101, 110)),
        ("one that was passed over",       waited(2).against(Other, paying(150)),                  pay(152, 200, 220)),
        ("a pin is paid for in full",      waited(0).against(Other, pin),                          pay(257, 257, 257)),
        ("a child may pay for a rival",    waited(0).against(Other, rich_child),                   Leave),
        ("ancestors may hold one back",    waited(0).against(Other, poor_ancestors),               pay(202, 202, 202)),
        ("a Void that users don't want",   waited(0).against(UnwantedVoid, paying(150)),           pay(152, 152, 152)),
        ("unless it pays the ceiling",     waited(0).against(UnwantedVoid, paying(3_200)),         Leave),
        ("its own, in good time",          waited(1).against(own(110, false), paying(110)),        Leave),
        ("unless others may have lost it", waited(1).against(own(110, false), paying(110)).maybe_lost(), pay(112, 112, 112)),
        ("its own, after a reorg",         aged(7, 0).against(own(110, false), paying(110)),       pay(402, 402, 440)),
        ("unless that would evict others", aged(7, 0).against(own(110, true), paying(110)),        Leave),
        ("which spares it for one block",  aged(7, 1).against(own(110, true), paying(110)),        pay(402, 402, 440)),
        ("a bribe against its own",        waited(0).against(own(110, false), paying(30)),         pay(182, 182, 182)),
        ("a bribe against its last",       waited(0).bribed(200),                                  pay(0, 300, 310)),
        ("its ceiling holds the ladder",   waited(2).at_most(150),                                 pay(0, 150, 150)),
        ("and a bribe",                    waited(0).bribed(200).at_most(150),                     pay(0, 150, 150)),
        ("misses cost nothing at first",   waited(5).missed(5, Some(5)),                           pay(0, 1_600, 1_760)),
        ("then climb past the ladder",     waited(8).missed(8, Some(8)),                           pay(0, 6_400, 7_040)),
        ("to its ceiling",                 waited(10).missed(10, Some(11)),                        pay(0, 102_400, 102_400)),
        ("whoever's spend is passed over", waited(8).missed(8, None).against(Other, paying(3_520)), pay(3_522, 6_400, 7_040)),
        ("a near deadline hurries it",     waited(2).missed(2, Some(11)),                          pay(0, 102_400, 102_400)),
        ("but not after one miss",         waited(1).missed(1, Some(11)),                          pay(0, 100, 110)),
        ("nor does an outage",             waited(11).missed(0, Some(11)),                         pay(0, 3_200, 3_520)),
        ("a pin over its ceiling",         waited(0).against(Other, pin).at_most(256),             Pass),
        ("a floor over its ceiling",       waited(0).market(151, 151).at_most(150),                Pass),
    ];
    for (name, case, answer) in table {
        assert_eq!(case.answer(), answer, "{name}");
    }
}
