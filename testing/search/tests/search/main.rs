//! A slice of the search, for CI.

mod search {
    const GAMES: u64 = 1_000;

    /// A check proves nothing about a path that no game takes.
    const PATHS: [&str; 18] = [
        "rules: Quay is forked",
        "rules: forged seals",
        "rules: some miners are honest",
        "rules: veto on",
        "Keelchain refused a script",
        "Quay: a lot was migrated",
        "Quay: a lot went to the other side",
        "Quay: credit was forfeited",
        "Quay: learns of several blocks at once",
        "a Challenge of an honest claim",
        "a Veto of an honest claim",
        "a cheat's Take",
        "a cheat's Take connector is spent alone",
        "a Void",
        "an escape payout",
        "an honest Take",
        "an honest prompt Take",
        "a cheat's prompt Take",
    ];

    #[test]
    fn no_order_of_approved_spends_parts_the_vault_from_quays_books() {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(6).build().unwrap();
        let (failed, coverage) = pool.install(|| ::search::play_all(0..GAMES));
        assert_eq!(failed, 0, "replay one: cargo run --release -p search -- --trace --games N");
        let missed = Vec::from_iter(PATHS.into_iter().filter(|path| coverage.times(path) == 0));
        assert!(missed.is_empty(), "no game reached {missed:?}:\n{coverage}");
    }

    #[test]
    fn nor_does_any_order_of_redeems() {
        let games =
            (::search::FIRST_REDEEM_GAME..).filter(|it| ::search::Rules::draw(*it).has_redeems);
        play_100(games, &["a cheat's Redeem", "an honest Redeem", "rules: Quay is forked"]);
    }

    #[test]
    fn nor_of_migrations_that_cheats_refuse_and_keep() {
        let games = ::search::FIRST_RESCUE_GAME..;
        play_100(
            games.filter(|it| ::search::Rules::draw(*it).refuses_migrations),
            &["a migration by rescue", "a migration that a cheat kept", "rules: Quay is forked"],
        );
    }

    #[test]
    fn nor_of_partial_payouts() {
        let games = ::search::FIRST_PART_GAME..::search::FIRST_RESCUE_GAME;
        play_100(
            games.filter(|it| ::search::Rules::draw(*it).has_parts),
            &[
                "Quay: a batch is partly paid",
                "users withdraw with no deadline",
                "rules: Quay is forked",
            ],
        );
    }

    #[test]
    fn nor_of_growing_batches() {
        play_100(
            (::search::FIRST_GROWTH_GAME..).filter(|it| ::search::Rules::draw(*it).has_growth),
            &[
                "Quay: an outgrown Payout is mined",
                "a cheat adds to a batch",
                "rules: Quay is forked",
            ],
        );
    }

    fn play_100(games: impl Iterator<Item = u64>, paths: &[&str]) {
        let play =
            |game| ::search::play(game).unwrap_or_else(|fault| panic!("game {game}: {fault}"));
        let coverage: simulation::Coverage = games.take(100).map(play).sum();
        for path in paths {
            assert!(coverage.times(path) > 0, "no game reached {path}:\n{coverage}");
        }
    }
}
