//! Uploads changes that are too large for a log record, as a layer that one record then names.

use std::sync::Arc;

use pagefill_format::{LayerEncoder, LayerId, LayerImage, LayerKind, PageNumber, PageSource};
use pagefill_storage::{Progress, StorageError, upload_layer};
use pagefill_store::Priority;
use pagefill_volume::{Change, MergedChanges, Volume};

use crate::replication::{owner::Owner, replica::Replica};

/// The pages of the layer, over the volume as a layout hint.
struct LayerSource(MergedChanges, Arc<Volume>);

impl PageSource for LayerSource {
    fn read_page(&self, page_number: PageNumber) -> Result<Vec<u8>, String> {
        let page = (self.0.read_page(page_number)).map_err(|error| error.to_string())?;
        page.map_or_else(|| self.1.read_page(page_number), Ok)
    }
}

impl Owner {
    /// Uploads `changes`, which are consecutive and not empty. Collection deletes a layer that no
    /// record names once the retained log has passed its txid.
    pub async fn upload_changes(
        &self,
        replica: &Replica,
        changes: &[Arc<Change>],
        report_pages: Progress<'_>,
    ) -> Result<LayerImage, StorageError> {
        let (first_txid, last) = (changes[0].txid, &changes[changes.len() - 1]);
        // The layout hint changes between attempts, and with it the bytes.
        let id = LayerId::generate(LayerKind::Commit, self.get_own_epoch(), last.txid);
        let (changes, page_count, volume) =
            (changes.to_vec(), last.page_count, replica.volume.clone());
        let divisions = replica.log.lock_head().stack.list_divisions();
        let create_encoder = move || {
            let (merged, page_size) = (MergedChanges::new(&changes), volume.page_size);
            let (pages, source) = (merged.list_page_numbers(), LayerSource(merged, volume));
            LayerEncoder::new(
                id,
                first_txid,
                page_count,
                page_size,
                pages,
                Arc::new(source),
            )
            .with_older_divisions(divisions)
        };
        let bucket = &replica.log.bucket;
        upload_layer(bucket, id, create_encoder, Priority::Commit, report_pages).await
    }
}
