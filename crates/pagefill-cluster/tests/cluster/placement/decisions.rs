//! Single placement decisions.

use std::time::Duration;

use pagefill_cluster::{
    Liveness,
    placement::{
        Candidate, GroupPeers, Load, are_partners, choose_group, choose_move, domains::GroupSpread,
    },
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
    let changes: [fn(&mut Candidate); 9] = [
        |candidate| candidate.load.as_mut().unwrap().stalls.mean_delay = Duration::from_millis(3),
        |candidate| candidate.load.as_mut().unwrap().rack_standby_count = Some(1),
        |candidate| candidate.liveness = Liveness::Suspect,
        |candidate| candidate.liveness = Liveness::Dead,
        |candidate| candidate.load.as_mut().unwrap().is_draining = true,
        |candidate| candidate.load.as_mut().unwrap().has_store_access = false,
        |candidate| candidate.load = Some(create_load(0, 0, 9)),
        |candidate| candidate.load = Some(create_load(0, 95, 100)),
        |candidate| candidate.load = None,
    ];
    for (index, change) in changes.into_iter().enumerate() {
        // Without the change, `c1` would win for half of the names.
        let change = |candidate: &mut Candidate| match candidate.identity.id.as_str() {
            "c1" => change(candidate),
            _ => candidate.load.as_mut().unwrap().rack_standby_count = Some(0),
        };
        assert_eq!(
            choose_peers("a1 b1 c1 c2", ["-", "b1"], change),
            "c2 b1",
            "change {index}"
        );
    }
}

#[test]
fn witness_replaces_a_lost_standby_unless_it_would_inherit_more_than_usual() {
    for (witness_count, expected) in [(5, "b1 c1"), (6, "c1 b1")] {
        let set_count = |candidate: &mut Candidate| {
            let is_witness = candidate.identity.id == "b1";
            let count = if is_witness { witness_count } else { 5 };
            candidate.load.as_mut().unwrap().rack_standby_count = Some(count);
        };
        assert_eq!(
            choose_peers("a1 b1 b2 b3 c1", ["-", "b1"], set_count),
            expected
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

/// Returns the zones of the group that server 0 picks among 600, which are in zone `index % 3`.
fn choose_zones(tenant_index: usize, is_suspected: impl Fn(&NodeIdentity) -> bool) -> [u64; 2] {
    let members = Vec::from_iter((0..600).map(create_zoned_identity));
    let create_candidate = |identity| Candidate {
        identity,
        liveness: match is_suspected(identity) {
            true => Liveness::Suspect,
            false => Liveness::Alive,
        },
        load: Some(create_load(0, 0, 100)),
    };
    let candidates = Vec::from_iter(members.iter().map(create_candidate));
    let tenant = format!("tenant-{tenant_index}").parse().unwrap();
    let group = choose_group(&members[0], &tenant, GB, &Default::default(), &candidates);
    assert!(group.measure_spread(&members[0]).has_three_racks());
    [group.standby, group.witness].map(|member| member.unwrap().incarnation % 3)
}

fn create_zoned_identity(index: u64) -> NodeIdentity {
    NodeIdentity {
        id: format!("server-{index}"),
        incarnation: index,
        rack: format!("zone-{}/rack-{}", index % 3, index % 7),
        address: String::new(),
    }
}

#[test]
fn group_spans_three_zones() {
    for tenant_index in 0..100 {
        assert!([[1, 2], [2, 1]].contains(&choose_zones(tenant_index, |_| false)));
    }
}

#[test]
fn group_avoids_a_zone_in_which_no_partner_answers() {
    let owner = create_zoned_identity(0);
    let is_suspected =
        |server: &NodeIdentity| server.incarnation % 3 == 2 && are_partners(server, &owner, 600);
    for tenant_index in 0..100 {
        assert_eq!(choose_zones(tenant_index, is_suspected), [1, 1]);
    }
}

#[test]
fn rack_is_the_same_while_only_one_of_its_servers_has_a_zone() {
    let count_racks = |racks: [&str; 3]| {
        let members = racks.map(|rack| NodeIdentity {
            rack: rack.to_owned(),
            ..create_zoned_identity(0)
        });
        GroupSpread::measure(&members.each_ref()).rack_count
    };
    assert_eq!(count_racks(["a/r1", "b/r1", "c/r1"]), 3);
    assert_eq!(count_racks(["a/r1", "r1", "b/r2"]), 2);
}
