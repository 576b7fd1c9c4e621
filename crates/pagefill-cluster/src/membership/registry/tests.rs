use std::fmt;

use futures::stream::BoxStream;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
    memory::InMemory,
    path::Path,
    throttle::{ThrottleConfig, ThrottledStore},
};
use pagefill_store::Tuning;

use super::*;

/// The record of `create_identity("a", 1)` as `2c31e40` writes it.
const KEY_WITHOUT_CHECKSUM: &str = "nodes/0000000000000001/a,2,AWEBAXIDaDoxAgI";

#[derive(Debug, Default)]
struct CorruptingStore {
    objects: InMemory,
    /// Each listing consumes one, and returns it instead of the stored key.
    replacements: Mutex<Vec<String>>,
    /// A GET of this key is rejected.
    denied_key: Mutex<String>,
    listing_count: Mutex<usize>,
}

impl fmt::Display for CorruptingStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("CorruptingStore")
    }
}

#[async_trait::async_trait]
impl ObjectStore for CorruptingStore {
    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        if path.as_ref() == *self.denied_key.lock() {
            let (path, source) = (path.to_string(), "access denied".into());
            return Err(object_store::Error::PermissionDenied { path, source });
        }
        self.objects.get_opts(path, options).await
    }

    async fn put_opts(
        &self,
        path: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        self.objects.put_opts(path, payload, options).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(path, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.objects.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        // The search for a directory marker is not a listing of records.
        if prefix.is_some_and(|prefix| prefix.as_ref().contains(',')) {
            return self.objects.list(prefix);
        }
        *self.listing_count.lock() += 1;
        let replacement = self.replacements.lock().pop();
        let replace_key = move |mut metadata: ObjectMeta| {
            if let Some(key) = &replacement {
                metadata.location = Path::parse(key).unwrap();
            }
            metadata
        };
        self.objects.list(prefix).map_ok(replace_key).boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.objects.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.objects.copy_opts(from, to, options).await
    }
}

fn create_identity(id: &str, incarnation: u64) -> NodeIdentity {
    NodeIdentity {
        id: id.to_owned(),
        incarnation,
        rack: "r".to_owned(),
        address: "h:1".to_owned(),
    }
}

async fn create_store(keys: &[&str]) -> (Arc<CorruptingStore>, Store) {
    let objects = Arc::new(CorruptingStore::default());
    let store = Store::from_object_store(objects.clone(), Tuning::default());
    for key in keys {
        (store.put(key, Default::default(), Priority::Commit).await).unwrap();
    }
    (objects, store)
}

#[tokio::test(start_paused = true)]
async fn flipped_bit_neither_changes_nor_hides_a_member() {
    let expected = [create_identity("a", 1), create_identity("b", 2)];
    let record = MemberRecord {
        identity: expected[0].clone(),
        versions: Default::default(),
        cluster_name: Some("c".to_owned()),
        client_url: None,
    };
    for key in [&record.format_key(), KEY_WITHOUT_CHECKSUM] {
        let (objects, store) = create_store(&[key]).await;
        for bit_index in 0..8 * key.len() {
            let mut bytes = key.as_bytes().to_vec();
            bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            let corrupt_key = String::from_utf8_lossy(&bytes).into_owned();
            // `object_store` fails such a listing by itself.
            if Path::parse(&corrupt_key).is_err() {
                continue;
            }
            let registry = Arc::new(Registry::new(
                store.clone(),
                expected[1].clone(),
                "c".to_owned(),
            ));
            // The member is unknown in the first round, and known in the second.
            for listing_count in [1, MAX_LISTING_COUNT] {
                *objects.replacements.lock() = vec![corrupt_key.clone(); listing_count];
                let members = registry.read_members().await.unwrap();
                assert_eq!(*members, expected, "{corrupt_key}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn permanently_corrupt_key_of_an_unknown_member_fails_only_complete_reads() {
    let (objects, store) = create_store(&[KEY_WITHOUT_CHECKSUM]).await;
    *objects.replacements.lock() = vec![KEY_WITHOUT_CHECKSUM.replace("AWE", "@WE"); 100];
    let registry = Arc::new(Registry::new(
        store,
        create_identity("b", 2),
        "c".to_owned(),
    ));
    let error = registry.read_members().await.unwrap_err();
    assert!(error.to_string().contains("@WE"), "{error}");
    let result = registry.verify_sender(1, false).await;
    assert!(matches!(result, Err(Rejection::Unverified)), "{result:?}");
    assert_eq!(registry.read_intact_records().await.unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn stray_objects_are_ignored() {
    let (_, store) = create_store(&[KEY_WITHOUT_CHECKSUM, "nodes/README", "nodes/c,2,AA"]).await;
    let expected = [create_identity("a", 1), create_identity("b", 2)];
    let registry = Arc::new(Registry::new(store, expected[1].clone(), "c".to_owned()));
    assert_eq!(*registry.read_members().await.unwrap(), expected);
}

#[tokio::test(start_paused = true)]
async fn denied_read_of_a_listed_record_is_an_error() {
    let (objects, store) = create_store(&[KEY_WITHOUT_CHECKSUM]).await;
    *objects.denied_key.lock() = KEY_WITHOUT_CHECKSUM.to_owned();
    let registry = Arc::new(Registry::new(
        store,
        create_identity("b", 2),
        "c".to_owned(),
    ));
    let result = registry.read_intact_records().await;
    assert!(
        matches!(result, Err(StoreError::Rejected { .. })),
        "{result:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn denied_read_of_a_key_that_cannot_be_a_record_repeats_the_listing() {
    let (objects, store) = create_store(&[KEY_WITHOUT_CHECKSUM]).await;
    for (original, replacement) in [("nodes", "oodes"), ("AWE", "@WE")] {
        let corrupt_key = KEY_WITHOUT_CHECKSUM.replace(original, replacement);
        *objects.replacements.lock() = vec![corrupt_key.clone()];
        *objects.denied_key.lock() = corrupt_key;
        let registry = Arc::new(Registry::new(
            store.clone(),
            create_identity("b", 2),
            "c".to_owned(),
        ));
        assert_eq!(registry.read_members().await.unwrap().len(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn many_unknown_senders_share_a_listing() {
    let format_key = |incarnation: u64| {
        let record = MemberRecord {
            identity: create_identity(&incarnation.to_string(), incarnation),
            versions: Default::default(),
            cluster_name: Some("c".to_owned()),
            client_url: None,
        };
        record.format_key()
    };
    let keys = Vec::from_iter((1..=100).map(format_key));
    let (objects, _) = create_store(&Vec::from_iter(keys.iter().map(String::as_str))).await;
    let config = ThrottleConfig {
        wait_list_per_entry: Duration::from_millis(1),
        ..Default::default()
    };
    let slow_objects = Arc::new(ThrottledStore::new(objects.clone(), config));
    let store = Store::from_object_store(slow_objects, Tuning::default());
    let registry = Arc::new(Registry::new(
        store,
        create_identity("a", 0),
        "c".to_owned(),
    ));
    let verifications = (1..=101).map(|sender| registry.verify_sender(sender, false));
    let results = future::join_all(verifications).await;
    assert!(results[..100].iter().all(Result::is_ok));
    assert!(matches!(results[100], Err(Rejection::OtherBucket)));
    assert!(*objects.listing_count.lock() < 10, "{objects:?}");
}
