//! Converting a folder when something is amiss.

use std::{collections::BTreeMap, fs, path::Path};

use converter::{Error, Folder, OLD_FILES_FOLDER, convert};
use quay_state::QuayHeight;
use replica::{Options, Replica, stopped};

use crate::stored::{RELEASES, Stored};

fn files_in(folder: &Path) -> BTreeMap<String, Vec<u8>> {
    let files = fs::read_dir(folder).unwrap().flatten().filter(|file| file.path().is_file());
    files
        .map(|file| (file.file_name().into_string().unwrap(), fs::read(file.path()).unwrap()))
        .collect()
}

#[test]
fn a_conversion_that_was_cut_short_at_any_step_is_finished_and_starts_no_node_meanwhile() {
    for (release, version) in RELEASES.into_iter().zip([1, 2, 2]) {
        let stored = Stored::by(release);
        let (folder, last) = (stored.replica("o0"), stored.final_state());
        let (drafts, aside) = (folder.join("converting"), folder.join(OLD_FILES_FOLDER));
        let before = files_in(&folder);
        let root = convert(&folder, &stored.genesis, &last).unwrap().head.own_root();
        let open = || Replica::open(&folder, &stored.genesis, Options::default());

        let new = ["checkpoint.v3.redb", "blocks.v3.redb"].map(String::from);
        let old = stopped::files(version).into_iter().filter(|name| aside.join(name).exists());
        let mut moves = Vec::from(new.map(|name| (drafts.join(&name), folder.join(name))));
        moves.extend(old.map(|name| (folder.join(&name), aside.join(name))));
        let last_files = ["rules-4-blocks.redb", "final-state"].into_iter();
        let last_files = last_files.filter(|name| folder.join(name).exists());
        moves.extend(last_files.map(|name| (drafts.join(name), folder.join(name))));
        for done in 0..moves.len() {
            fs::create_dir(&drafts).unwrap();
            moves[done..].iter().for_each(|(from, to)| fs::rename(to, from).unwrap());
            if done == 0 {
                fs::write(drafts.join("blocks.v3.redb"), "torn").unwrap();
            }
            match open() {
                Ok(replica) => assert_eq!(replica.head().own_root(), root),
                Err(refusal) => {
                    assert!(refusal.to_string().contains("ferryd upgrade"), "{refusal}")
                }
            }
            if Folder::of(&folder).unwrap() != Folder::Current {
                convert(&folder, &stored.genesis, &last).unwrap();
            }
            assert_eq!(open().unwrap().head().own_root(), root);
            assert!(fs::read(folder.join("final-state")).unwrap() == last.to_file());
            assert!(files_in(&aside).iter().all(|(name, bytes)| before[name] == *bytes));
            assert!(!drafts.exists() && !Folder::is_old(&folder));
        }
    }
}

#[test]
fn an_empty_folder_starts_from_the_final_state_and_has_nothing_set_aside() {
    let stored = Stored::by("2212981f");
    for has_been_started in [false, true] {
        let (folder, last) = (tempfile::tempdir().unwrap(), stored.final_state());
        let open = || Replica::open(folder.path(), &stored.genesis, Options::default()).unwrap();
        drop(has_been_started.then(open));
        assert_eq!(
            convert(folder.path(), &stored.genesis, &last).unwrap().held,
            QuayHeight::GENESIS
        );
        assert_eq!(open().head().height(), last.head.header.height);
        assert!(!folder.path().join(OLD_FILES_FOLDER).exists());
    }
}

#[test]
fn a_final_state_is_refused_by_a_folder_that_holds_a_later_block_or_a_rival() {
    let stored = Stored::by("2212981f");
    let (folder, last) = (stored.replica("o0"), stored.final_state());
    let log = store::Store::open(&folder.join("blocks.v2.redb")).unwrap();
    let (blocks, height) = (store::Table(1), last.head.header.height);
    let row = log.get(blocks, &height.0.to_be_bytes()).unwrap().unwrap();
    drop(log);
    // The checkpoints have the true last block, so they go.
    stopped::files(2)[1..3].iter().for_each(|name| fs::remove_file(folder.join(name)).unwrap());
    let refusal_with = |header: quay_state::Header| {
        let (old, new) =
            (quay_state::codec::encode(&last.head.header), quay_state::codec::encode(&header));
        let at = row.windows(old.len()).position(|bytes| bytes == old).unwrap();
        let changed = [&row[..at], &new, &row[at + old.len()..]].concat();
        let log = store::Store::open(&folder.join("blocks.v2.redb")).unwrap();
        log.write(|batch| batch.insert(blocks, &height.0.to_be_bytes(), &changed)).unwrap();
        drop(log);
        let before = files_in(&folder);
        let refusal = convert(&folder, &stored.genesis, &last).err().unwrap();
        assert!(files_in(&folder) == before && !folder.join("converting").exists());
        refusal
    };
    let header = last.head.header.clone();
    let later = refusal_with(quay_state::Header { height: height.next(), ..header.clone() });
    assert!(matches!(later, Error::Ahead { .. }), "{later}");
    let rival = refusal_with(quay_state::Header { time_ms: header.time_ms + 1, ..header });
    assert!(matches!(rival, Error::Unrelated), "{rival}");
}

#[test]
fn a_folder_that_lost_its_log_converts_after_this_release_has_been_tried_on_it() {
    let stored = Stored::by("2212981f");
    let (folder, last) = (stored.replica("o0"), stored.final_state());
    fs::remove_file(folder.join("blocks.v2.redb")).unwrap();
    assert!(Replica::open(&folder, &stored.genesis, Options::default()).is_err());
    assert_eq!(convert(&folder, &stored.genesis, &last).unwrap().held, last.head.header.height);
}

#[test]
fn a_folder_that_has_only_its_checkpoints_copy_left_is_not_taken_for_empty() {
    let stored = Stored::by("2212981f");
    let (folder, last) = (stored.replica("o0"), stored.final_state());
    convert(&folder, &stored.genesis, &last).unwrap();
    drop(Replica::open_with_copy(&folder, &stored.genesis, Options::default()).unwrap());
    stopped::files(3)[..2].iter().for_each(|name| fs::remove_file(folder.join(name)).unwrap());
    assert!(matches!(convert(&folder, &stored.genesis, &last), Err(Error::Current)));
}
