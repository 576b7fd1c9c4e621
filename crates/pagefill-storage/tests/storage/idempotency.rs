//! Idempotency records across a restore in place and a deletion.

use pagefill_format::{
    IdempotencyRecord, KeyArchive, KeyId, KeyLookup, KeyOutcome, RequestKey, envelope::Envelope,
};
use pagefill_storage::{CompactionGoal, IdempotencyLookup, RestoreTarget};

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

#[tokio::test(start_paused = true)]
async fn keys_with_large_responses_are_loaded_without_them() {
    let mut owner = Owner::create(DAY).await;
    let create_key = |name| RequestKey {
        id: KeyId { name, content: 2 },
        origin: None,
    };
    let mut body = vec![0; 9 << 20];
    fastrand::Rng::with_seed(1).fill(&mut body);
    let outcome = KeyOutcome::Response(body.into());
    for name in 0..3 {
        let record = create_key(name).create_record(&outcome);
        owner.commit_idempotency_record(record).await;
    }
    assert!(owner.log.lock_head().count_tail_response_bytes() > 27 << 20);
    // Three records are due for the size of their responses.
    owner.compact(CompactionGoal::DueTail).await;
    assert_eq!(owner.log.lock_head().count_tail_response_bytes(), 0);
    let (indexes, archives): (Vec<_>, Vec<_>) =
        (owner.list_keys("keys/").await.into_iter()).partition(|key| key.ends_with(".index"));
    assert_eq!((indexes.len(), archives.len()), (2, 2));

    // A read of the second archive would fail.
    let damage = owner.store.put(&archives[1], "damaged".into(), PRIORITY);
    damage.await.unwrap();
    let log = open_log(&owner.store, &owner.name).await.unwrap();
    log.load_key_archives().await.unwrap();
    let look_up_key = |name| {
        let head = log.lock_head();
        head.keys.look_up_key(&create_key(name), &head.state)
    };
    assert!(matches!(
        look_up_key(2),
        KeyLookup::Found {
            position: Some(_),
            ..
        }
    ));
    let KeyLookup::Found {
        response: None,
        position,
        ..
    } = look_up_key(1)
    else {
        panic!("the key must be known without its response")
    };
    let response = log.read_key_response(create_key(1), position).await;
    assert!(KeyOutcome::decode(&response.unwrap().unwrap()).unwrap() == outcome);
}

#[tokio::test(start_paused = true)]
async fn old_response_leaves_memory_once_it_is_archived() {
    let mut owner = Owner::create(DAY).await;
    let mut body = vec![0; 1 << 20];
    fastrand::Rng::with_seed(1).fill(&mut body);
    let record = KEY.create_record(&KeyOutcome::Response(body.into()));
    owner.commit_idempotency_record(record).await;
    let has_response_after = |delay_ms: u64| {
        let mut head = owner.log.lock_head();
        head.remove_expired_idempotency_records(owner.store.get_unix_time_ms() + delay_ms);
        let KeyLookup::Found { response, .. } = head.keys.look_up_key(&KEY, &head.state) else {
            panic!("the key must be known")
        };
        response.is_some()
    };
    assert!(has_response_after(20_000));
    owner.compact(CompactionGoal::Tail).await;
    assert!(has_response_after(0));
    assert!(!has_response_after(20_000));
}
