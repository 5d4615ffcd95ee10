//! The engine's files of blocks and certificates. They hold no vote, so they can be set aside if they
//! don't open, as when a backup copied them at different moments. Peers then supply the blocks.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;

use commonware_actor::Feedback;
use commonware_consensus::Reporter;
use commonware_consensus::marshal::resolver::handler::{self, Annotation, Key};
use commonware_consensus::marshal::{Identifier, Update};
use commonware_cryptography::ed25519::PublicKey;
use commonware_cryptography::sha256::Digest;
use commonware_resolver::{Fetch, Resolver, TargetedResolver};
use commonware_runtime::Supervisor;
use commonware_utils::vec::NonEmptyVec;
use futures::FutureExt;

use crate::stores::{MAILBOX_MESSAGES, Stores};
use crate::{Block, Config, tcp};

/// Whether those in `folder` open. commonware opens some only once it runs, and panics if they don't.
pub fn open(folder: &Path, config: &Config) -> bool {
    let trial = async |context: tcp::Context| {
        let Config { epochs, format, genesis, disk, member, .. } = config;
        let stores = Stores::new(disk, member.committee.seats().len());
        let opened = stores.marshal(context.child("store"), epochs, *format, genesis.clone()).await;
        let Ok((store, marshal)) = opened else { return false };
        let (answers, _unanswered) = handler::init(context.child("repair"), MAILBOX_MESSAGES);
        let running = store.start_unbuffered(Unread::default(), (answers, NoPeers));
        // It answers once all are open.
        marshal.get_block(Identifier::Latest).await;
        running.now_or_never().is_none()
    };
    catch_unwind(AssertUnwindSafe(|| tcp::run(folder, trial))).unwrap_or(false)
}

/// Moves them from `folder` to `aside`, in place of any that are there. The logs of votes stay.
pub fn set_aside(folder: &Path, config: &Config, aside: &Path) -> std::io::Result<()> {
    let _may_not_exist = std::fs::remove_dir_all(aside);
    std::fs::create_dir_all(aside)?;
    let votes = Stores::vote_logs(&config.disk);
    for entry in std::fs::read_dir(folder)? {
        let name = entry?.file_name();
        if name.to_str().is_some_and(|it| it.starts_with(&config.disk) && !it.starts_with(&votes)) {
            std::fs::rename(folder.join(&name), aside.join(&name))?;
        }
    }
    Ok(())
}

/// Holds what it is told. To drop a block unacknowledged would stop the store.
#[derive(Clone, Default)]
struct Unread(std::sync::Arc<parking_lot::Mutex<Vec<Update<Block>>>>);

impl Reporter for Unread {
    type Activity = Update<Block>;

    fn report(&mut self, update: Update<Block>) -> Feedback {
        self.0.lock().push(update);
        Feedback::Ok
    }
}

#[derive(Clone)]
struct NoPeers;

type Wanted = Fetch<Key<Digest>, Annotation>;

impl Resolver for NoPeers {
    type Key = Key<Digest>;
    type Subscriber = Annotation;

    fn fetch<F: Into<Wanted> + Send>(&mut self, _: F) -> Feedback {
        Feedback::Ok
    }

    fn fetch_all<F: Into<Wanted> + Send>(&mut self, _: Vec<F>) -> Feedback {
        Feedback::Ok
    }

    fn retain(
        &mut self,
        _: impl Fn(&Key<Digest>, &Annotation) -> bool + Send + 'static,
    ) -> Feedback {
        Feedback::Ok
    }
}

impl TargetedResolver for NoPeers {
    type PublicKey = PublicKey;

    fn fetch_targeted(
        &mut self,
        _: impl Into<Wanted> + Send,
        _: NonEmptyVec<PublicKey>,
    ) -> Feedback {
        Feedback::Ok
    }

    fn fetch_all_targeted<F: Into<Wanted> + Send>(
        &mut self,
        _: Vec<(F, NonEmptyVec<PublicKey>)>,
    ) -> Feedback {
        Feedback::Ok
    }
}
