//! Blocks that the log has dropped or could lose, kept for an operator that has yet to check them.
//!
//! Only the blocks themselves show that a state is not forged. There may be gigabytes of them, and a
//! store is read whole as it opens, and moves into memory when its disk fails. So they are in
//! *bundles*: small files that are written once, and whose loss costs nothing but their blocks.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Write},
    ops::Range,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use params::formats;
use parking_lot::Mutex;
use quay_proof::Certificate;
use quay_state::{Blob, Digest, QuayHeight, codec};

use crate::Options;
use crate::log::{Encoded, Form};

/// A bundle ends with the block that passes this size. It is read whole for any one of its blocks.
const BUNDLE_BYTES: usize = 1 << 20;
/// Bundles leave room on the disk for this many logs, since a node can do without them.
const ROOM_LOGS: u64 = 4;
const CHECKSUM: &str = "replica/old-blocks";

/// A bundle's blocks with their certificates, and then the same blocks' light forms. A form that the
/// log lacked is empty.
#[derive(Default)]
struct Contents {
    whole: Vec<(Blob, Option<Certificate>)>,
    light: Vec<Blob>,
}

impl Contents {
    /// Adds the next block if it has either form, and returns its size.
    fn push(&mut self, read: impl Fn(Form) -> Option<Encoded>) -> Option<usize> {
        let (whole, light) = (read(Form::Whole), read(Form::Light));
        let certificate = whole.as_ref().or(light.as_ref())?.1.clone();
        let [whole, light] = [whole, light].map(|form| form.unwrap_or_default().0);
        let size_bytes = whole.len() + light.len() + codec::encoded_bytes(&certificate);
        self.whole.push((whole.into(), certificate));
        self.light.push(light.into());
        Some(size_bytes)
    }

    /// An earlier release's bundle ends before the light forms.
    fn decode(bytes: &[u8]) -> Option<Self> {
        let (whole, rest) = codec::decode_prefix(bytes).ok()?;
        Some(Self { whole, light: codec::decode(rest).unwrap_or_default() })
    }

    /// The blocks after the first `skipped`, as far as they have this form.
    fn into_encoded(self, skipped: usize, form: Form) -> Vec<Encoded> {
        let (whole, certificates): (Vec<_>, Vec<_>) = self.whole.into_iter().unzip();
        let blocks = if form == Form::Whole { whole } else { self.light };
        let wanted = blocks.into_iter().map(|block| block.to_vec()).zip(certificates).skip(skipped);
        wanted.take_while(|(block, _)| !block.is_empty()).collect()
    }
}

#[derive(Clone, Copy)]
struct Bundle {
    first: u64,
    last: u64,
    size_bytes: u64,
}

#[derive(Default)]
struct Bundles {
    by_last: BTreeMap<u64, Bundle>,
    total_bytes: u64,
}

impl Bundles {
    fn add(&mut self, bundle: Bundle) {
        self.by_last.insert(bundle.last, bundle);
        self.total_bytes += bundle.size_bytes;
    }
}

pub(crate) struct OldBlocks {
    /// A replica on simulated files has none, and keeps nothing.
    folder: Option<PathBuf>,
    /// Only blocks above this height are kept.
    pub(crate) kept_after: AtomicU64,
    /// The last block that was put in a bundle, whether or not the disk took that.
    bundled: AtomicU64,
    bundles: Mutex<Bundles>,
}

impl OldBlocks {
    /// Finds the bundles in a replica's folder. They go if it `is_new`: its owner has taken its log and
    /// checkpoint away, perhaps to leave a fork. They outlast damage that has put it back.
    pub(crate) fn open(folder: Option<&Path>, is_new: bool, kept_after: QuayHeight) -> Self {
        let folder = folder.map(|it| it.join(format!("old-blocks.v{}", formats::REPLICA.version)));
        let mut bundles = Bundles::default();
        for entry in folder.iter().flat_map(fs::read_dir).flatten().flatten() {
            match parse(&entry).filter(|_| !is_new) {
                Some(bundle) => bundles.add(bundle),
                None => remove(&entry.path()),
            }
        }
        let bundled = bundles.by_last.last_key_value().map_or(0, |(last, _)| *last).into();
        Self { folder, kept_after: kept_after.0.into(), bundled, bundles: Mutex::new(bundles) }
    }

    /// Saves the blocks that are `leaving` the log, with later ones to fill the last bundle, and
    /// drops the bundles that aren't needed or don't fit. Only the replica's writer calls it.
    pub(crate) fn keep(
        &self,
        leaving: Range<u64>,
        read: impl Fn(QuayHeight, Form) -> Option<Encoded>,
        options: &Options,
    ) {
        let Some(folder) = &self.folder else { return };
        let kept_after = self.kept_after.load(Relaxed);
        let mut first =
            leaving.start.max(kept_after.max(self.bundled.load(Relaxed)).saturating_add(1));
        while first < leaving.end && options.old_blocks_bytes > 0 {
            let (mut contents, mut size_bytes, mut next) = (Contents::default(), 0, first);
            while size_bytes < BUNDLE_BYTES
                && let Some(added_bytes) = contents.push(|form| read(QuayHeight(next), form))
            {
                (size_bytes, next) = (size_bytes + added_bytes, next + 1);
            }
            match write(folder, first, &contents) {
                Ok(bundle) => self.bundles.lock().add(bundle),
                // The log doesn't serve every block, such as those under an earlier release's rules.
                Err(_) if next == first => {}
                Err(error) => tracing::warn!(%error, first, "can't keep old blocks"),
            }
            first = next.max(first + 1);
            self.bundled.store(first - 1, Relaxed);
        }
        while let Some((oldest, total_bytes)) = self.oldest() {
            if oldest.last > kept_after && total_bytes <= options.old_blocks_bytes {
                if has_room(folder, options) {
                    break;
                }
                tracing::warn!(last = oldest.last, "dropping old blocks: the disk is nearly full");
            }
            let mut bundles = self.bundles.lock();
            bundles.by_last.pop_first();
            bundles.total_bytes -= oldest.size_bytes;
            drop(bundles);
            remove(&path_of(folder, oldest));
        }
    }

    /// As [`OldBlocks::keep`], for blocks that may stay in the log. So what the disk has no room for
    /// now is tried again later.
    pub(crate) fn keep_early(
        &self,
        heights: Range<u64>,
        read: impl Fn(QuayHeight, Form) -> Option<Encoded>,
        options: &Options,
    ) {
        if self.folder.as_deref().and_then(Path::parent).is_some_and(|it| has_room(it, options)) {
            let before = self.bundled.load(Relaxed);
            self.keep(heights, read, options);
            let saved = self.bundles.lock().by_last.last_key_value().map_or(0, |(last, _)| *last);
            self.bundled.store(before.max(saved), Relaxed);
        }
    }

    fn oldest(&self) -> Option<(Bundle, u64)> {
        let bundles = self.bundles.lock();
        Some((*bundles.by_last.first_key_value()?.1, bundles.total_bytes))
    }

    fn holding(&self, height: QuayHeight) -> Option<Bundle> {
        let next = self.bundles.lock().by_last.range(height.0..).next().map(|(_, it)| *it);
        next.filter(|bundle| bundle.first <= height.0)
    }

    /// How much must be read to serve the block at `height`, if it is here.
    pub(crate) fn bytes_at(&self, height: QuayHeight) -> Option<u64> {
        self.holding(height).map(|bundle| bundle.size_bytes)
    }

    /// The block at `height` and those after it in its bundle, unless that is missing or damaged.
    pub(crate) fn read_from(&self, height: QuayHeight, form: Form) -> Option<Vec<Encoded>> {
        let bundle = self.holding(height)?;
        let bytes = fs::read(path_of(self.folder.as_ref()?, bundle)).ok()?;
        let (checksum, contents): (Digest, Blob) = codec::decode(&bytes).ok()?;
        if checksum != Digest::of(CHECKSUM, &(bundle.first, &contents)) {
            return None;
        }
        Some(Contents::decode(&contents)?.into_encoded((height.0 - bundle.first) as usize, form))
    }
}

fn path_of(folder: &Path, Bundle { first, last, .. }: Bundle) -> PathBuf {
    folder.join(format!("{first}-{last}"))
}

fn parse(entry: &fs::DirEntry) -> Option<Bundle> {
    let name = entry.file_name();
    let (first, last) = name.to_str()?.split_once('-')?;
    let size_bytes = entry.metadata().ok()?.len();
    Some(Bundle { first: first.parse().ok()?, last: last.parse().ok()?, size_bytes })
}

/// The bundle is on the disk, whole and under its name, before the log drops any of its blocks.
fn write(folder: &Path, first: u64, Contents { whole, light }: &Contents) -> io::Result<Bundle> {
    let last = first + whole.len().checked_sub(1).ok_or(io::ErrorKind::NotFound)? as u64;
    let contents = Blob::from(codec::encode(&(whole, light)));
    let bytes = codec::encode(&(Digest::of(CHECKSUM, &(first, &contents)), &contents));
    let (bundle, draft) =
        (Bundle { first, last, size_bytes: bytes.len() as u64 }, folder.join("draft"));
    fs::create_dir_all(folder)?;
    let mut file = File::create(&draft)?;
    file.write_all(&bytes)?;
    file.sync_all()?;
    fs::rename(draft, path_of(folder, bundle))?;
    File::open(folder)?.sync_all()?;
    Ok(bundle)
}

fn remove(path: &Path) {
    if let Err(error) = fs::remove_file(path) {
        tracing::warn!(%error, file = %path.display(), "can't remove old blocks");
    }
}

fn has_room(folder: &Path, options: &Options) -> bool {
    let room_bytes = options.history_bytes.saturating_mul(ROOM_LOGS);
    let disk = rustix::fs::statvfs(folder).ok();
    disk.is_none_or(|it| it.f_bavail.saturating_mul(it.f_frsize) >= room_bytes)
}
