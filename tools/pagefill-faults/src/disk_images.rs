//! Copies of the data directories of stopped servers, from which they can be restarted later.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Result;
use parking_lot::Mutex;
use tempfile::TempDir;

use crate::disk;

/// The latest copy of one data directory.
pub struct DiskImage {
    source: PathBuf,
    pub directory: TempDir,
}

/// Disk images, shared by the deployments of one run.
#[derive(Clone, Default)]
pub struct DiskImages(Arc<Mutex<Vec<Arc<DiskImage>>>>);

impl DiskImages {
    /// Replaces the image of `data_directory`.
    pub fn save_image(&self, data_directory: &Path) -> Result<()> {
        let directory = TempDir::with_prefix("pagefill-disk-")?;
        tokio::task::block_in_place(|| {
            disk::copy_files(data_directory, directory.path(), || true)
        })?;
        let (mut images, source) = (self.0.lock(), data_directory.to_owned());
        images.retain(|image| image.source != source);
        images.push(Arc::new(DiskImage { source, directory }));
        Ok(())
    }

    pub fn find_own_image(&self, data_directory: &Path) -> Option<Arc<DiskImage>> {
        self.find_image(|source| source == data_directory)
    }

    /// Returns an image of another server, if possible of another deployment.
    pub fn find_foreign_image(&self, data_directory: &Path) -> Option<Arc<DiskImage>> {
        self.find_image(|source| source.parent() != data_directory.parent())
            .or_else(|| self.find_image(|source| source != data_directory))
    }

    fn find_image(&self, is_match: impl Fn(&Path) -> bool) -> Option<Arc<DiskImage>> {
        self.0
            .lock()
            .iter()
            .rev()
            .find(|image| is_match(&image.source))
            .cloned()
    }
}
