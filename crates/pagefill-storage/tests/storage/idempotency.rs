//! Idempotency records across a restore in place and a deletion.

use pagefill_format::{
    IdempotencyRecord, KeyArchive, KeyId, KeyOutcome, RequestKey, envelope::Envelope,
};
use pagefill_storage::{IdempotencyLookup, RestoreTarget};

use crate::support::*;

const KEY: RequestKey = RequestKey {
    id: KeyId {
        name: 1,
        content: 2,
    },
    origin: None,
};

#[tokio::test(start_paused = true)]
async fn retry_without_a_key_has_an_unknown_outcome_after_a_restore_in_place() {
    let mut owner = Owner::create(DAY).await;
    let request_id = KEY.create_record(&KeyOutcome::ResponseLost).request_id;
    let (min_txid, response) = (owner.get_txid(), Some("{}".into()));
    let record = IdempotencyRecord {
        request_id,
        response: response.clone(),
    };
    owner.commit_idempotency_record(record).await;
    let find_record = async |owner: &Owner| {
        let log = open_log(&owner.store, &owner.name).await.unwrap();
        log.lock_head()
            .find_idempotency_record(request_id, min_txid)
    };
    assert!(
        matches!(find_record(&owner).await, IdempotencyLookup::Applied(actual) if actual == response)
    );
    owner
        .restore_in_place(RestoreTarget::Txid(min_txid))
        .await
        .unwrap();
    assert!(matches!(
        find_record(&owner).await,
        IdempotencyLookup::Unknown
    ));
}

#[tokio::test(start_paused = true)]
async fn last_archive_of_a_deleted_tenant_has_no_responses() {
    let mut owner = Owner::create(DAY).await;
    let record = KEY.create_record(&KeyOutcome::Response("rows".into()));
    owner.commit_idempotency_record(record).await;
    owner.delete().await;
    let [object_key] = &owner.list_keys("keys/").await[..] else {
        panic!("the deletion must write exactly one key archive")
    };
    let object = owner
        .store
        .get(object_key, PRIORITY)
        .await
        .unwrap()
        .unwrap();
    let keys = KeyArchive::decode(&object.bytes)
        .unwrap()
        .decode_keys()
        .unwrap();
    let actual = Vec::from_iter(keys.into_iter().map(|key| (key.id, key.response)));
    assert_eq!(actual, [(KEY.id, None)]);
}
