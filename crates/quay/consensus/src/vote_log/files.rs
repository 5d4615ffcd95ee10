//! A [`VoteLog`] as the disk that the engine expects.

use std::io;
use std::ops::RangeInclusive;

use bytes::{BufMut, Bytes};
use commonware_runtime::{
    Blob, BlobVersion, Error, Handle, IoBufMut, IoBufs, IoBufsMut, Metrics, ReadOptions, Storage,
    WriteOptions,
};

use super::VoteLog;

/// The engine's file for one view.
pub(crate) struct ViewFile<E: Storage + Metrics> {
    log: VoteLog<E>,
    name: Bytes,
}

impl<E: Storage + Metrics> Storage for VoteLog<E> {
    type Blob = ViewFile<E>;

    async fn open_versioned(
        &self,
        _: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(ViewFile<E>, u64, BlobVersion), Error> {
        let name = Bytes::copy_from_slice(name);
        let size_bytes = self.0.lock().await.files.entry(name.clone()).or_default().len();
        Ok((ViewFile { log: self.clone(), name }, size_bytes as u64, *versions.end()))
    }

    async fn remove(&self, _: &str, name: Option<&[u8]>) -> Result<(), Error> {
        let mut log = self.0.lock().await;
        let is_named = |it: &&Bytes| name.is_none_or(|name| name == **it);
        for name in Vec::from_iter(log.files.keys().filter(is_named).cloned()) {
            log.files.remove(&name);
            log.unsaved.insert(name);
            log.save_if_full().await.map_err(io::Error::other)?;
        }
        Ok(())
    }

    async fn scan(&self, _: &str) -> Result<Vec<Vec<u8>>, Error> {
        Ok(self.0.lock().await.files.keys().map(|name| name.to_vec()).collect())
    }
}

impl<E: Storage + Metrics> Blob for ViewFile<E> {
    async fn read_at_buf(
        &self,
        offset: u64,
        len: usize,
        buffers: impl Into<IoBufsMut> + Send,
        _: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        let log = self.log.0.lock().await;
        let bytes = log.files.get(&self.name).and_then(|it| it.get(offset as usize..)?.get(..len));
        let mut buffer = buffers.into().try_into_single().map_err(|_| Error::ReadFailed)?;
        buffer.clear();
        buffer.put_slice(bytes.ok_or(Error::BlobInsufficientLength)?);
        Ok(buffer.into())
    }

    async fn read_at(&self, offset: u64, len: usize, how: ReadOptions) -> Result<IoBufsMut, Error> {
        self.read_at_buf(offset, len, IoBufMut::with_capacity(len), how).await
    }

    async fn write_at(
        &self,
        offset: u64,
        bytes: impl Into<IoBufs> + Send,
        how: WriteOptions,
    ) -> Result<(), Error> {
        let (start, bytes) = (offset as usize, bytes.into().coalesce());
        let mut log = self.log.0.lock().await;
        let file = log.change(&self.name);
        file.resize(file.len().max(start + bytes.len()), 0);
        file[start..][..bytes.len()].copy_from_slice(bytes.as_ref());
        drop(log);
        if how.contains(WriteOptions::SYNC) { self.sync().await } else { Ok(()) }
    }

    async fn resize(&self, len: u64) -> Result<(), Error> {
        self.log.0.lock().await.change(&self.name).resize(len as usize, 0);
        Ok(())
    }

    async fn sync(&self) -> Result<(), Error> {
        Ok(self.log.0.lock().await.sync(&self.name).await.map_err(io::Error::other)?)
    }

    async fn start_sync(&self) -> Handle<()> {
        Handle::ready(self.sync().await)
    }
}
