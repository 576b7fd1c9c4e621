//! The database names that stand for tenants.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::{env, fs};

use libsqlite3_sys as ffi;
use pagefill_client::Config;

use crate::error::{Error, Result};

/// Many drivers accept only paths, so a file with this suffix holds a tenant's URL.
const LINK_SUFFIX: &[u8] = b".pagefill";
const CLIENT_NAME: &str = concat!("pagefill-c/", env!("CARGO_PKG_VERSION"));

pub struct Location {
    pub config: Config,
    pub root_certificates: Option<Vec<u8>>,
    pub is_read_only: bool,
    pub link_path: Option<PathBuf>,
}

fn report_invalid(message: String) -> Error {
    Error::new(ffi::SQLITE_CANTOPEN, message)
}

fn read_file(path: &OsStr) -> Result<Vec<u8>> {
    fs::read(path).map_err(|error| report_invalid(format!("cannot read {path:?}: {error}")))
}

/// Fails if the file is empty. ORMs truncate a database's file to drop its tables, and then continue on
/// their connection as if the tenant had none.
pub fn check_link_file(path: &Path) -> Result<()> {
    match fs::metadata(path).is_ok_and(|metadata| metadata.is_file() && metadata.len() == 0) {
        true => Err(report_invalid(format!(
            "{path:?} is empty, and must hold the tenant's URL. A command that empties a database's \
             file, such as migrate:fresh, does not change the tenant"
        ))),
        false => Ok(()),
    }
}

fn is_url(name: &[u8]) -> bool {
    name.starts_with(b"http://") || name.starts_with(b"https://")
}

impl Location {
    /// Returns `None` if `name` is a local database.
    pub fn find(name: &[u8]) -> Option<Result<Self>> {
        let uri = name.strip_prefix(b"file:");
        if let Some(url) = uri.or(Some(name)).filter(|name| is_url(name)) {
            return Some(Self::parse(&String::from_utf8_lossy(url)));
        }
        let (path, query) = match uri.map(|uri| uri.splitn(2, |byte| *byte == b'?')) {
            Some(mut parts) => (parts.next()?, parts.next().unwrap_or_default()),
            None => (name, &[][..]),
        };
        let has_parameter = |name: &str, values: &[&str]| {
            form_urlencoded::parse(query)
                .any(|(key, value)| key == name && values.contains(&&*value))
        };
        (path.ends_with(LINK_SUFFIX) && !has_parameter("mode", &["memory"])).then(|| {
            let link_path = Path::new(OsStr::from_bytes(path));
            check_link_file(link_path)?;
            let contents = read_file(OsStr::from_bytes(path))?;
            let contents = String::from_utf8_lossy(&contents);
            let url = contents.trim_start_matches('\u{feff}').trim();
            if !is_url(url.as_bytes()) {
                let path = OsStr::from_bytes(path);
                let message = format!("expected http://SERVER/t/TENANT/ in {path:?}");
                return Err(report_invalid(message));
            }
            let mut location = Self::parse(url)?;
            location.is_read_only |= has_parameter("mode", &["ro"])
                || has_parameter("immutable", &["1", "true", "yes", "on"]);
            location.link_path = std::path::absolute(link_path).ok();
            Ok(location)
        })
    }

    fn parse(url: &str) -> Result<Self> {
        let (urls, query) = url.split_once('?').unwrap_or((url, ""));
        let mut config = Config::new(urls)?.with_client_name(CLIENT_NAME);
        let (mut token, mut ca_path) = (
            env::var("PAGEFILL_TOKEN").unwrap_or_default(),
            env::var_os("PAGEFILL_TLS_CA"),
        );
        let mut is_read_only = false;
        for (key, value) in form_urlencoded::parse(query.as_bytes()) {
            match (&*key, &*value) {
                ("token" | "authToken", _) => token = value.into(),
                ("ca_file", _) => ca_path = Some(value.as_ref().into()),
                ("timeout", _) => {
                    let timeout = pagefill_duration::parse_duration(&value).map_err(|error| {
                        report_invalid(format!("invalid timeout {value:?}: {error}"))
                    });
                    config = config.with_timeout(timeout?);
                }
                ("seeds_only", "true") => config = config.with_seeds_only(),
                ("mode", "ro") => is_read_only = true,
                ("seeds_only", "false") | ("mode", "rw" | "rwc") => {}
                // Go's driver leaves its own parameters in a `file:` name.
                _ if key.starts_with('_') => {}
                _ => {
                    return Err(report_invalid(format!(
                        "invalid URL parameter {key:?}: expected token, ca_file, timeout, \
                         seeds_only=true or mode=ro"
                    )));
                }
            }
        }
        Ok(Self {
            config: config.with_token(&token)?,
            root_certificates: ca_path.as_deref().map(read_file).transpose()?,
            is_read_only,
            link_path: None,
        })
    }
}
