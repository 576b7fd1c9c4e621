//! Multipart uploads in progress. A restart aborts them.

use std::{collections::HashMap, sync::Arc};

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use serde::{Deserialize, Serialize};

use super::{S3Request, split_path};
use crate::{
    reply::{Reply, S3Error, S3Result},
    storage::{Content, Metadata, Object},
};

const MAX_PART_NUMBER: u32 = 10_000;
const MIN_PART_LENGTH: u64 = 5 << 20;

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
struct InitiateMultipartUploadResult<'a> {
    bucket: &'a str,
    key: &'a str,
    upload_id: &'a str,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct CompleteMultipartUpload {
    part: Vec<CompletedPart>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct CompletedPart {
    part_number: u32,
    e_tag: String,
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
struct CompleteMultipartUploadResult<'a> {
    bucket: &'a str,
    key: &'a str,
    e_tag: String,
}

struct Upload {
    metadata: Metadata,
    parts: HashMap<u32, Arc<Content>>,
}

/// Keyed by object path and upload id.
#[derive(Default)]
pub struct Uploads(Mutex<HashMap<(String, String), Upload>>);

fn get_upload_key(request: &S3Request) -> (String, String) {
    (
        request.path.clone(),
        request
            .get_parameter("uploadId")
            .unwrap_or_default()
            .to_owned(),
    )
}

impl Uploads {
    fn get_upload(&self, request: &S3Request) -> S3Result<MappedMutexGuard<'_, Upload>> {
        let key = get_upload_key(request);
        MutexGuard::try_map(self.0.lock(), |uploads| uploads.get_mut(&key)).map_err(|_| {
            S3Error::new(
                404,
                "NoSuchUpload",
                format_args!("upload {:?} of {:?} does not exist", key.1, key.0),
            )
        })
    }

    pub fn create_upload(&self, request: &S3Request) -> Reply {
        let upload_id = &format!("{:032x}", fastrand::u128(..));
        let upload = Upload {
            metadata: request.get_metadata(),
            parts: HashMap::new(),
        };
        self.0
            .lock()
            .insert((request.path.clone(), upload_id.clone()), upload);
        let (bucket, key) = split_path(&request.path);
        Reply::from_xml(&InitiateMultipartUploadResult {
            bucket,
            key,
            upload_id,
        })
    }

    pub fn add_part(&self, request: &S3Request, content: Arc<Content>) -> S3Result<()> {
        let text = request.get_parameter("partNumber").unwrap_or_default();
        let part_number = text
            .parse()
            .ok()
            .filter(|number| (1..=MAX_PART_NUMBER).contains(number))
            .ok_or_else(|| {
                S3Error::invalid_argument(format_args!(
                    "partNumber {text:?} is not between 1 and {MAX_PART_NUMBER}"
                ))
            })?;
        self.get_upload(request)?.parts.insert(part_number, content);
        Ok(())
    }

    /// Returns the object that the listed parts form, and the response to send once it is stored.
    pub fn assemble_object(
        &self,
        request: &S3Request,
        completion: CompleteMultipartUpload,
    ) -> S3Result<(Object, Reply)> {
        if !completion
            .part
            .is_sorted_by(|left, right| left.part_number < right.part_number)
        {
            return Err(S3Error::new(
                400,
                "InvalidPartOrder",
                "part numbers must ascend",
            ));
        }
        let upload = self.get_upload(request)?;
        let mut parts = Vec::new();
        for CompletedPart { part_number, e_tag } in &completion.part {
            let part = upload
                .parts
                .get(part_number)
                .filter(|part| part.etag.matches_condition(e_tag))
                .ok_or_else(|| {
                    S3Error::new(
                        400,
                        "InvalidPart",
                        format_args!("part {part_number} with ETag {e_tag} was not uploaded"),
                    )
                })?;
            parts.push(part.clone());
            if part.length < MIN_PART_LENGTH && parts.len() < completion.part.len() {
                let message = format!(
                    "part {part_number} has {} bytes; the minimum is {MIN_PART_LENGTH}",
                    part.length
                );
                return Err(S3Error::new(400, "EntityTooSmall", message));
            }
        }
        let content = Arc::new(Content::concatenate_parts(&parts));
        let (bucket, key) = split_path(&request.path);
        let reply = Reply::from_xml(&CompleteMultipartUploadResult {
            bucket,
            key,
            e_tag: content.etag.to_string(),
        });
        Ok((Object::new(content, upload.metadata.clone()), reply))
    }

    pub fn remove_upload(&self, request: &S3Request) {
        self.0.lock().remove(&get_upload_key(request));
    }
}
