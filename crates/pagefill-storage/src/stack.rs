use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use pagefill_format::{
    Divisions, LayerDescriptor, LayerId, PageNumber, PageSize, Txid, sketch::PrefixLengths,
};
use pagefill_store::Priority;
use roaring::RoaringBitmap;

use crate::{Layer, StorageError, TenantBucket};

/// Layers that cover consecutive txids, oldest first. A page's version is the one in the newest
/// layer that holds it.
///
/// A commit that grows the database holds every new page, so no version from before a truncation
/// can show through.
#[derive(Clone)]
pub struct LayerStack {
    pub page_size: PageSize,
    pub layers: Vec<Arc<Layer>>,
}

impl LayerStack {
    /// Opens `descriptors`, a chain from a manifest, reusing `known_layers` and `trailers`.
    pub(crate) async fn load(
        bucket: &TenantBucket,
        page_size: PageSize,
        descriptors: &[LayerDescriptor],
        known_layers: &[Arc<Layer>],
        trailers: &[(LayerId, Bytes)],
        priority: Priority,
    ) -> Result<Self, StorageError> {
        let layers = descriptors.iter().map(|descriptor| async move {
            if let Some(layer) = known_layers
                .iter()
                .find(|layer| layer.descriptor == *descriptor)
            {
                return Ok(layer.clone());
            }
            let trailer = trailers
                .iter()
                .find(|(id, _)| *id == descriptor.id)
                .map(|(_, trailer)| trailer);
            Layer::load(bucket, page_size, descriptor, trailer, priority).await
        });
        Ok(Self {
            page_size,
            layers: try_join_all(layers).await?,
        })
    }

    pub fn get_txid(&self) -> Txid {
        self.layers
            .last()
            .map_or(Txid::ZERO, |layer| layer.get_id().last_txid)
    }

    pub fn get_page_count(&self) -> u32 {
        self.layers
            .last()
            .map_or(0, |layer| layer.descriptor.database_page_count)
    }

    pub(crate) fn list_descriptors(&self) -> Vec<LayerDescriptor> {
        (self.layers.iter().map(|layer| layer.descriptor.clone())).collect()
    }

    pub fn get_stored_bytes(&self) -> u64 {
        self.layers
            .iter()
            .map(|layer| layer.descriptor.length)
            .sum()
    }

    /// Returns the layer that holds the current version of a page.
    pub fn find_layer(&self, page_number: PageNumber) -> Option<&Arc<Layer>> {
        let mut layers = self.layers.iter().rev();
        layers
            .find(|layer| layer.pages.contains(page_number))
            .filter(|_| page_number <= self.get_page_count())
    }

    /// Returns the layers that hold any transaction after `txid`.
    pub fn get_layers_after(&self, txid: Txid) -> &[Arc<Layer>] {
        &self.layers[self
            .layers
            .partition_point(|layer| layer.get_id().last_txid <= txid)..]
    }

    /// Returns the divisions that a layer on top of these should keep, oldest first.
    pub fn list_divisions(&self) -> Vec<Arc<Divisions>> {
        Vec::from_iter(self.layers.iter().map(|layer| layer.divisions.clone()))
    }

    /// Returns the prefix lengths that the sketches of a layer on top of these should keep. They
    /// affect only speed, so a directory that cannot be read is skipped.
    pub(crate) async fn read_prefix_lengths(&self, priority: Priority) -> Option<PrefixLengths> {
        for layer in &self.layers {
            if let Ok(directory) = layer.read_sketch_directory(priority).await
                && !directory.trees.is_empty()
            {
                return Some(directory.prefix_lengths.clone());
            }
        }
        None
    }

    /// Returns every page number of the database.
    pub fn list_pages(&self) -> RoaringBitmap {
        let mut pages = RoaringBitmap::new();
        pages.insert_range(1..=self.get_page_count());
        pages
    }

    /// Divides `pages` among the layers that hold their current versions, newest layer first.
    /// Returns also the pages that no layer holds.
    pub fn assign_pages(
        &self,
        mut pages: RoaringBitmap,
    ) -> (Vec<(Arc<Layer>, RoaringBitmap)>, RoaringBitmap) {
        let mut assignments = Vec::new();
        for layer in self.layers.iter().rev() {
            let layer_pages = &pages & &layer.pages;
            if !layer_pages.is_empty() {
                pages -= &layer_pages;
                assignments.push((layer.clone(), layer_pages));
            }
        }
        (assignments, pages)
    }
}
