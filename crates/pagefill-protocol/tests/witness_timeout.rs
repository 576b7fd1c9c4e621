//! How long a standby waits for a silent witness. Time is virtual.

use std::time::Duration;

use pagefill_format::{Epoch, Position, Slot, Txid};
use pagefill_protocol::{Action, Event, Group, Head, Machine, MemberId, Now, SealMode};

const EPOCH: Epoch = Epoch::new(1);
const STANDBY: MemberId = MemberId(2);
const WITNESS: MemberId = MemberId(3);
/// Pairs of the peers' mean round trip and the expected timeout, in milliseconds.
const CASES: [(u64, u64); 4] = [(0, 100), (5, 180), (10, 260), (50, 300)];

/// Passes `event` to a standby whose calls get no reply. Returns the milliseconds until its first
/// action that satisfies `is_fallback`.
fn measure_timeout_ms(
    round_trip_ms: u64,
    event: Event<()>,
    is_fallback: impl Fn(&Action<()>) -> bool,
) -> Option<u64> {
    let mut machine = Machine::new(STANDBY);
    let mut handle_event = |time_ms, event| {
        let now = Now {
            time: Duration::from_millis(time_ms),
            has_bucket_lease: true,
            has_majority_lease: true,
            peer_round_trip: Duration::from_millis(round_trip_ms),
        };
        machine.step(event, now)
    };
    let head = Head {
        position: Position {
            epoch: EPOCH,
            slot: Slot::ZERO,
        },
        epoch_nonce: 1,
        entry_count: 0,
        txid: Txid::ZERO,
        is_deleted: false,
        group: Some(Group {
            owner: MemberId(1),
            peers: [Some(STANDBY), Some(WITNESS)],
            is_replicated: true,
        }),
        unfenced_groups: Vec::new(),
    };
    handle_event(0, Event::Head(head));
    let mut events = std::iter::once(event);
    (0..1000).find(|time_ms| {
        let actions = handle_event(*time_ms, events.next().unwrap_or(Event::Tick));
        actions.iter().any(&is_fallback)
    })
}

#[test]
fn timeout_of_a_vote_grows_with_the_round_trip_up_to_a_limit() {
    for (round_trip_ms, expected_ms) in CASES {
        let timeout_ms = measure_timeout_ms(round_trip_ms, Event::Confirm { round: 1 }, |action| {
            matches!(action, Action::Unconfirmed { round: 1 })
        });
        assert_eq!(
            timeout_ms,
            Some(expected_ms),
            "round_trip_ms {round_trip_ms}"
        );
    }
}

#[test]
fn timeout_of_a_promise_grows_with_the_round_trip_up_to_a_limit() {
    for (round_trip_ms, expected_ms) in CASES {
        let seal = Event::Seal {
            epoch: EPOCH,
            nonce: 2,
            mode: SealMode::WithCommit,
        };
        let timeout_ms = measure_timeout_ms(round_trip_ms, seal, |action| {
            matches!(action, Action::ClaimSlots { .. })
        });
        assert_eq!(
            timeout_ms,
            Some(expected_ms),
            "round_trip_ms {round_trip_ms}"
        );
    }
}
