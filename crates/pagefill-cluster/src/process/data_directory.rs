//! Creates and locks the directories of a server.

use std::fs::File;

use crate::{error::StartError, options::NodeOptions};

fn lock_data_directory(options: &mut NodeOptions) -> std::io::Result<File> {
    for name in ["tenants", "scratch"] {
        std::fs::create_dir_all(options.data_dir.join(name))?;
    }
    options.data_dir = options.data_dir.canonicalize()?;
    let file = File::create(options.data_dir.join("lock"))?;
    file.try_lock()
        .map_err(|error| std::io::Error::other(format!("another server is using it ({error})")))?;
    Ok(file)
}

/// Makes the directories of `options` absolute. No other server uses them while the result is open.
pub(crate) fn open_directories(options: &mut NodeOptions) -> Result<File, StartError> {
    let lock = lock_data_directory(options).map_err(|error| StartError::DataDirectory {
        path: options.data_dir.clone(),
        cause: error.to_string(),
    })?;
    if let Some(path) = options.wal_dir.take() {
        let result = std::fs::create_dir_all(&path).and_then(|()| path.canonicalize());
        options.wal_dir = Some(result.map_err(|cause| StartError::WalDirectory { path, cause })?);
    }
    Ok(lock)
}
