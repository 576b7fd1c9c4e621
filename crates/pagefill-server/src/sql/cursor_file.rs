//! The temporary file that holds a cursor's lines while the client reads them.

use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use pagefill_format::TenantName;
use pagefill_scratch::VerifiedFile;
use pagefill_sql::TemporarySpace;
use pagefill_storage::run_blocking;
use tokio::io::AsyncBufRead;
use tokio_util::io::StreamReader;

const READ_BYTES: u64 = 256 << 10;

pub(super) struct CursorFile {
    file: Arc<VerifiedFile>,
    space: TemporarySpace,
    read_offset: u64,
    /// The first failed read. It is repeated, since the reader's user may have dropped earlier lines.
    read_failure: Option<Arc<io::Error>>,
}

impl CursorFile {
    pub async fn create(tenant: &TenantName) -> io::Result<Self> {
        Ok(Self {
            file: run_blocking(VerifiedFile::create_unlinked).await?.into(),
            space: TemporarySpace::new(tenant.as_str().into()),
            read_offset: 0,
            read_failure: None,
        })
    }

    pub async fn append(&mut self, lines: String) -> io::Result<()> {
        let file = self.file.clone();
        (self.space).extend_to(file.get_length() + lines.len() as u64)?;
        run_blocking(move || file.append(lines.as_bytes())).await
    }

    /// Returns `None` at the end of the file.
    async fn read_chunk(&mut self) -> Option<io::Result<Bytes>> {
        let (file, offset) = (self.file.clone(), self.read_offset);
        let length = READ_BYTES.min(file.get_length() - offset);
        if length > 0 && self.read_failure.is_none() {
            let mut chunk = vec![0; length as usize];
            let read = move || file.read_exact_at(&mut chunk, offset).map(|()| chunk);
            match run_blocking(read).await {
                Ok(chunk) => {
                    self.read_offset += length;
                    return Some(Ok(chunk.into()));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot read a cursor in TMPDIR");
                    self.read_failure = Some(error.into());
                }
            }
        }
        (self.read_failure.clone()).map(|error| Err(io::Error::other(error)))
    }

    pub fn into_reader(self) -> impl AsyncBufRead + Send + Unpin {
        let read_next = |mut file: Self| async { Some((file.read_chunk().await?, file)) };
        StreamReader::new(stream::unfold(self, read_next).fuse().boxed())
    }
}
