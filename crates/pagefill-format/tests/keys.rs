//! The stored forms of idempotency keys. Every later release must read these bytes.

use bytes::Bytes;
use pagefill_format::{
    ArchivedKey, KeyArchive, KeyId, KeyOrigin, KeyOutcome, Position, RequestKey, envelope::Envelope,
};

const ID: KeyId = KeyId {
    name: 0x0807_0605_0403_0201,
    content: 0x0c0b_0a09,
};
const GOLDEN_ARCHIVE: &[u8] = include_bytes!("fixtures/key-archive-1");

#[test]
fn records_have_the_documented_bytes() {
    let origin = Some(KeyOrigin {
        time_ms: 300,
        position: None,
    });
    let cases: [(_, _, &[u8]); 3] = [
        (None, KeyOutcome::Response("{}".into()), b"\0PK\0\0{}"),
        (origin, KeyOutcome::ResponseLost, b"\0PK\x01\xac\x02\x02"),
        (origin, KeyOutcome::NotApplied, b"\0PK\x01\xac\x02\x03"),
    ];
    for (origin, outcome, expected) in cases {
        let record = RequestKey { id: ID, origin }.create_record(&outcome);
        assert_eq!(
            postcard::to_stdvec(&record.request_id).unwrap(),
            Vec::from_iter(1..=12)
        );
        assert_eq!(record.response.as_deref(), Some(expected));
        assert_eq!(KeyOutcome::decode(&expected.into()).unwrap(), outcome);
    }
}

#[test]
fn long_response_is_compressed() {
    let outcome = KeyOutcome::Response("{},".repeat(10_000).into());
    let record = RequestKey {
        id: ID,
        origin: None,
    }
    .create_record(&outcome);
    let response = record.response.unwrap();
    assert!(response.starts_with(b"\0PK\0\x01") && response.len() < 100);
    assert_eq!(KeyOutcome::decode(&response).unwrap(), outcome);
    assert!(KeyOutcome::decode(&response.slice(..response.len() - 1)).is_err());
}

#[test]
fn archive_of_version_1_is_readable() {
    let expected = [ArchivedKey {
        id: ID,
        position: Position::default().get_next_epoch().add_slots(2),
        applied_at_ms: 300,
        response: Some(Bytes::from_static(b"\0PK\0\0{}")),
    }];
    let archive = KeyArchive::decode(GOLDEN_ARCHIVE).unwrap();
    assert_eq!(archive.decode_keys().unwrap(), expected);
}
