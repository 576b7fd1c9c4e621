//! Single placement decisions.

use pagefill_cluster::{
    Liveness,
    placement::{Candidate, GroupPeers, Load, choose_group, choose_move},
};
use pagefill_format::NodeIdentity;

const GB: u64 = 1 << 30;

fn create_load(owned_gb: u64, missing_gb: u64, available_gb: u64) -> Load {
    Load {
        has_store_access: true,
        owned_count: 1,
        owned_bytes: owned_gb * GB,
        missing_bytes: missing_gb * GB,
        available_bytes: available_gb * GB,
        ..Load::default()
    }
}

/// Returns the standby and witness that `a1` picks for a tenant of 10 GB, which must be the same
/// for every name. A server's rack is the first letter of its id, and `-` is no server.
fn choose_peers(ids: &str, kept: [&str; 2], change: impl Fn(&mut Candidate)) -> String {
    let create_identity = |id: &str| NodeIdentity {
        id: id.to_owned(),
        incarnation: 0,
        rack: id[..1].to_owned(),
        address: String::new(),
    };
    let members: Vec<_> = ids.split(' ').map(create_identity).collect();
    let create_candidate = |identity| Candidate {
        identity,
        liveness: Liveness::Alive,
        load: Some(create_load(0, 0, 100)),
    };
    let mut candidates: Vec<_> = members.iter().map(create_candidate).collect();
    candidates.iter_mut().for_each(change);
    let [standby, witness] = kept.map(|id| (id != "-").then(|| create_identity(id)));
    let kept = GroupPeers { standby, witness };
    let choose = |index: u32| {
        let tenant = format!("tenant-{index}").parse().unwrap();
        let group = choose_group(&members[0], &tenant, 10 * GB, &kept, &candidates);
        [group.standby, group.witness]
            .map(|member| member.map_or("-".into(), |member| member.id))
            .join(" ")
    };
    assert!((1..50).all(|index| choose(index) == choose(0)));
    choose(0)
}

#[test]
fn group_keeps_survivors_and_prefers_distinct_racks() {
    assert_eq!(choose_peers("a1", ["-", "-"], |_| {}), "- -");
    assert_eq!(choose_peers("a1 a2", ["-", "-"], |_| {}), "a2 -");
    assert_eq!(choose_peers("a1 b1", ["-", "b1"], |_| {}), "b1 -");
    assert_eq!(choose_peers("a1 a2 b1", ["-", "-"], |_| {}), "b1 a2");
    assert_eq!(choose_peers("a1 a2 b1 b2 c1", ["-", "b2"], |_| {}), "c1 b2");
    assert_eq!(
        choose_peers("a1 a2 b1 b2 c1", ["b2", "gone"], |_| {}),
        "b2 c1"
    );
}

#[test]
fn group_avoids_a_server_that_is_failing_or_cannot_inherit_the_tenant() {
    let changes: [fn(&mut Candidate); 7] = [
        |candidate| candidate.liveness = Liveness::Suspect,
        |candidate| candidate.liveness = Liveness::Dead,
        |candidate| candidate.load.as_mut().unwrap().is_draining = true,
        |candidate| candidate.load.as_mut().unwrap().has_store_access = false,
        |candidate| candidate.load = Some(create_load(0, 0, 9)),
        |candidate| candidate.load = Some(create_load(0, 95, 100)),
        |candidate| candidate.load = None,
    ];
    for (index, change) in changes.into_iter().enumerate() {
        // Without the change, `c1` would win as the less loaded.
        let change = |candidate: &mut Candidate| match candidate.identity.id.as_str() {
            "c1" => change(candidate),
            _ => candidate.load = Some(create_load(500, 0, 100)),
        };
        assert_eq!(
            choose_peers("a1 b1 c1 c2", ["-", "b1"], change),
            "c2 b1",
            "change {index}"
        );
    }
}

#[test]
fn server_without_disk_space_gives_up_the_most_incomplete_tenant_that_fits() {
    let tenants = [
        create_load(2, 0, 0),
        create_load(8, 3, 0),
        create_load(30, 29, 0),
    ];
    let (full, filling) = (create_load(40, 32, 1), create_load(40, 32, 32));
    for (target, expected) in [
        (create_load(900, 0, 30), Some(2)),
        (create_load(900, 10, 30), Some(1)),
        (create_load(0, 0, 5), Some(0)),
        (create_load(0, 0, 1), None),
    ] {
        assert_eq!(
            choose_move(full, &tenants, target, None),
            expected,
            "{target:?}"
        );
        assert_eq!(choose_move(filling, &tenants, target, None), None);
    }
}

#[test]
fn move_for_balance_leaves_the_target_room_to_inherit() {
    let (source, tenants) = (create_load(100, 0, 100), [create_load(10, 0, 0)]);
    let choose = |available_gb| {
        choose_move(
            source,
            &tenants,
            create_load(30, 0, available_gb),
            Some(60 * GB),
        )
    };
    assert_eq!([choose(20), choose(19)], [Some(0), None]);
}
