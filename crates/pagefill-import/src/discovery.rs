//! Resolves the source of `pagefill import` to databases.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pagefill_format::TenantName;
use pagefill_store::{Credentials, Store, StoreOptions, Tuning, remove_userinfo};

use crate::litestream::replica::{LEGACY_DIRECTORY, PrefixKind, Replica, list_bucket_replicas};
use crate::stable_image::DATABASE_MAGIC;

const DATABASE_EXTENSIONS: [&str; 3] = [".db", ".sqlite", ".sqlite3"];
const AUXILIARY_SUFFIXES: [&str; 3] = ["-wal", "-shm", "-journal"];

#[derive(Clone)]
pub enum Source {
    File(PathBuf),
    Replica(Replica),
    /// A replica of Litestream 0.3, which `--all` reports as a failure.
    LegacyReplica,
}

/// How to reach the bucket of a replica. Each `None` means the value of the tenants' store.
pub struct ReplicaAccess {
    pub endpoint: Option<String>,
    pub region: Option<String>,
    pub credentials: Option<Credentials>,
}

/// Litestream's configuration names a directory as a `file://` URL.
fn strip_file_scheme(location: &Path) -> PathBuf {
    let path = location
        .to_str()
        .and_then(|text| text.strip_prefix("file://"));
    path.map_or(location.to_owned(), PathBuf::from)
}

/// A file with a database's extension counts even without the magic, so that its import reports why.
fn is_database_file(path: &Path, name: &str) -> Result<bool> {
    let mut magic = Vec::new();
    (File::open(path)?.take(DATABASE_MAGIC.len() as u64)).read_to_end(&mut magic)?;
    Ok(magic == DATABASE_MAGIC || DATABASE_EXTENSIONS.iter().any(|end| name.ends_with(end)))
}

fn list_directory_sources(
    directory: &Path,
    report_warning: &dyn Fn(String),
) -> Result<Vec<(String, Source)>> {
    let mut sources = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let (path, name) = (entry.path(), entry.file_name().display().to_string());
        let is_database = || is_database_file(&path, &name).with_context(|| name.clone());
        if name.starts_with('.') {
            // Litestream keeps its own LTX files in a hidden directory beside each database.
        } else if Replica::is_replica_directory(&path) {
            sources.push((name, Source::Replica(Replica::Directory(path))));
        } else if path.join(LEGACY_DIRECTORY).is_dir() {
            sources.push((name, Source::LegacyReplica));
        } else if path.is_file() && is_database()? {
            sources.push((name, Source::File(path)));
        } else if !AUXILIARY_SUFFIXES
            .iter()
            .any(|suffix| name.ends_with(suffix))
        {
            report_warning(format!(
                "{name} is neither a SQLite file nor a replica, and is ignored"
            ));
        }
    }
    Ok(sources)
}

impl ReplicaAccess {
    /// Returns `None` unless `location` is an `s3://` URL.
    fn connect_bucket(&self, location: &Path, store: &StoreOptions) -> Result<Option<Store>> {
        let Some(url) = location.to_str().filter(|text| text.starts_with("s3://")) else {
            return Ok(None);
        };
        ensure!(
            !url.contains('?'),
            "{url} has a query; use --source-endpoint and --source-region"
        );
        let mut options = store.clone();
        options.store = url.to_owned();
        options.store_endpoint = self.endpoint.clone().or(options.store_endpoint);
        options.region = self.region.clone();
        options.credentials = self.credentials.clone();
        let bucket = Store::connect(&options, Tuning::default());
        bucket
            .map(Some)
            .with_context(|| format!("cannot use {url}"))
    }

    fn describe_bucket_replica(&self, store: Store, location: &Path, prefix: &str) -> Replica {
        let endpoint = remove_userinfo(self.endpoint.as_deref().unwrap_or_default());
        let url = location.join(prefix).display().to_string();
        Replica::Bucket {
            store,
            prefix: prefix.to_owned(),
            location: format!("{url} {endpoint}"),
        }
    }

    pub fn resolve_source(&self, location: &Path, store: &StoreOptions) -> Result<Source> {
        if let Some(store) = self.connect_bucket(location, store)? {
            return Ok(Source::Replica(
                self.describe_bucket_replica(store, location, ""),
            ));
        }
        let path = strip_file_scheme(location);
        if !path.is_dir() {
            return Ok(Source::File(path));
        }
        ensure!(
            Replica::is_replica_directory(&path),
            "{} is not a regular file or a replica of Litestream 0.5; --all imports a directory of databases",
            path.display()
        );
        Ok(Source::Replica(Replica::Directory(path)))
    }

    /// Returns the databases directly below `location`, each under its name without the extension.
    /// Calls `report_warning` for each entry that it ignores.
    pub async fn list_sources(
        &self,
        location: &Path,
        store: &StoreOptions,
        report_warning: &dyn Fn(String),
    ) -> Result<BTreeMap<TenantName, Source>> {
        let mut named_sources = match self.connect_bucket(location, store)? {
            None => list_directory_sources(&strip_file_scheme(location), report_warning)?,
            Some(bucket) => (list_bucket_replicas(&bucket).await?.into_iter())
                .filter_map(|(name, kind)| match kind {
                    PrefixKind::Other => {
                        report_warning(format!("{name} is not a replica, and is ignored"));
                        None
                    }
                    PrefixKind::LegacyReplica => Some((name, Source::LegacyReplica)),
                    PrefixKind::Replica => {
                        let prefix = format!("{name}/");
                        let replica =
                            self.describe_bucket_replica(bucket.clone(), location, &prefix);
                        Some((name, Source::Replica(replica)))
                    }
                })
                .collect(),
        };
        let is_legacy = |source: &Source| matches!(source, Source::LegacyReplica);
        // A replica that cannot be imported must not take the name of a source that can.
        named_sources.sort_by_key(|(_, source)| is_legacy(source));
        let mut sources = BTreeMap::new();
        for (name, source) in named_sources {
            let stem = DATABASE_EXTENSIONS
                .iter()
                .find_map(|end| name.strip_suffix(end));
            let tenant = stem.unwrap_or(&name).parse::<TenantName>();
            let is_name_free = tenant
                .as_ref()
                .is_ok_and(|name| !sources.contains_key(name));
            if is_legacy(&source) && !is_name_free {
                report_warning(format!(
                    "{name} is a replica of Litestream 0.3, and is ignored"
                ));
                continue;
            }
            let tenant = tenant.with_context(|| format!("cannot name a tenant after {name}"))?;
            ensure!(
                sources.insert(tenant.clone(), source).is_none(),
                "{name} and another source would both be tenant {tenant}"
            );
        }
        ensure!(!sources.is_empty(), "it has no SQLite files or replicas");
        Ok(sources)
    }
}
