//! ListObjects, versions 1 and 2.

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use serde::Serialize;

use super::{S3Request, format_modified_time, split_path};
use crate::{
    reply::{Reply, S3Error, S3Result},
    shards::Shards,
    storage::ListQuery,
};

const MAX_KEY_COUNT: usize = 1000;
const ENCODED_CHARACTERS: &AsciiSet = &NON_ALPHANUMERIC
    .remove(b'/')
    .remove(b'-')
    .remove(b'.')
    .remove(b'_');

#[derive(Default, Serialize)]
#[serde(rename_all = "PascalCase")]
struct ListBucketResult<'a> {
    name: &'a str,
    prefix: String,
    #[serde(skip_serializing_if = "String::is_empty")]
    delimiter: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    encoding_type: Option<&'a str>,
    max_keys: usize,
    key_count: usize,
    is_truncated: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    next_continuation_token: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    next_marker: Option<String>,
    contents: Vec<Contents>,
    common_prefixes: Vec<CommonPrefix>,
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
struct Contents {
    key: String,
    last_modified: String,
    e_tag: String,
    size: u64,
    storage_class: &'static str,
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
struct CommonPrefix {
    prefix: String,
}

pub async fn list_objects(shards: &Shards, request: &S3Request) -> S3Result<Reply> {
    let (bucket, prefix) = split_path(&request.path);
    let max_keys = request
        .get_parameter("max-keys")
        .map_or(Ok(MAX_KEY_COUNT), |text| {
            text.parse().map_err(|_| {
                S3Error::invalid_argument(format_args!("max-keys {text:?} is not a count"))
            })
        })?;
    let max_keys = max_keys.min(MAX_KEY_COUNT);
    let start_after = match request.get_parameter("continuation-token") {
        Some(token) => percent_decode_str(token).decode_utf8_lossy(),
        None => request
            .get_parameter("start-after")
            .or(request.get_parameter("marker"))
            .unwrap_or_default()
            .into(),
    };
    let query = ListQuery {
        prefix: request.path.clone(),
        delimiter: request
            .get_parameter("delimiter")
            .unwrap_or_default()
            .to_owned(),
        start_after: format!("{bucket}/{start_after}"),
        max_entry_count: max_keys + 1,
    };
    let mut entries = shards.list_entries(&query).await?;
    let is_truncated = entries.len() > max_keys && max_keys > 0;
    entries.truncate(max_keys);

    let encoding_type = request.get_parameter("encoding-type");
    let encode_token = |key: &str| utf8_percent_encode(key, ENCODED_CHARACTERS).to_string();
    let encode_key = |key: &str| {
        if encoding_type.is_some() {
            encode_token(key)
        } else {
            key.to_owned()
        }
    };
    let last_key = entries
        .last()
        .filter(|_| is_truncated)
        .map(|(path, _)| split_path(path).1);
    let is_version_2 = request.get_parameter("list-type") == Some("2");
    let mut result = ListBucketResult {
        name: bucket,
        prefix: encode_key(prefix),
        delimiter: encode_key(&query.delimiter),
        encoding_type,
        max_keys,
        key_count: entries.len(),
        is_truncated,
        next_continuation_token: last_key.filter(|_| is_version_2).map(encode_token),
        next_marker: last_key.filter(|_| !is_version_2).map(encode_key),
        ..Default::default()
    };
    for (path, object) in &entries {
        let key = encode_key(split_path(path).1);
        match object {
            None => result.common_prefixes.push(CommonPrefix { prefix: key }),
            Some(object) => result.contents.push(Contents {
                key,
                last_modified: format_modified_time(object),
                e_tag: object.etag.to_string(),
                size: object.length,
                storage_class: "STANDARD",
            }),
        }
    }
    Ok(Reply::from_xml(&result))
}
