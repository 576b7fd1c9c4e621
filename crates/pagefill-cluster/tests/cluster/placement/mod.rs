//! The balance of a simulated fleet of 600 servers through the loss and return of a rack.

mod decisions;
mod fleet;
mod moves;

use fleet::*;
use pagefill_cluster::placement::Load;

fn assert_groups_span_three_racks(fleet: &Fleet) {
    for tenant in &fleet.tenants {
        let [a, b, c] =
            [tenant.owner, tenant.standby, tenant.witness].map(|server| server % RACK_COUNT);
        assert!(a != b && b != c && a != c, "racks {a}, {b} and {c}");
    }
    let peer_count = fleet.count_max_group_peers();
    assert!(
        peer_count <= 110,
        "a server shares groups with {peer_count} others"
    );
}

#[test]
fn fleet_stays_balanced_through_the_loss_and_return_of_a_rack() {
    let mut fleet = Fleet::generate(0, 1);
    assert_groups_span_three_racks(&fleet);
    let total_bytes: u64 = fleet
        .tenants
        .iter()
        .map(|tenant| tenant.load.owned_bytes)
        .sum();
    assert!(fleet.rebalance(20).move_count < TENANT_COUNT / 50);
    let spread = fleet.measure_spread(Load::get_owned_cost);
    assert!(spread.max < 1.25, "{spread:?}");

    let inheritances = fleet.lose_rack(0);
    assert!(
        fleet
            .tenants
            .iter()
            .all(|tenant| tenant.owner % RACK_COUNT != 0 && tenant.standby % RACK_COUNT != 0)
    );
    assert_groups_span_three_racks(&fleet);
    let heir_count = inheritances
        .iter()
        .filter(|share| share.tenant_count > 0)
        .count();
    assert!(
        heir_count > inheritances.len() * 85 / 100,
        "{heir_count} survivors took a tenant"
    );
    assert!(
        inheritances
            .iter()
            .all(|share| share.tenant_count <= 15 && share.byte_count < 50_000_000_000)
    );
    let counts = inheritances.iter().map(|share| share.tenant_count as f64);
    let mean = counts.clone().sum::<f64>() / inheritances.len() as f64;
    let variance =
        counts.map(|count| (count - mean).powi(2)).sum::<f64>() / inheritances.len() as f64;
    // Independent choices among all survivors would make them equal.
    assert!(variance < 1.35 * mean, "variance {variance}, mean {mean}");

    fleet.restore_servers();
    let Rebalancing {
        round_count,
        moved_bytes,
        ..
    } = fleet.rebalance(100);
    assert!(
        moved_bytes < total_bytes * 3 / 2 / RACK_COUNT as u64,
        "{moved_bytes} bytes moved in {round_count} rounds"
    );
    let spread = fleet.measure_spread(Load::get_owned_cost);
    assert!(spread.min > 0.79 && spread.max < 1.2, "{spread:?}");
    let spread = fleet.measure_spread(|load| load.owned_count);
    assert!(spread.min > 0.5, "{spread:?}");
    assert!(
        fleet.rebalance(100).move_count < 50,
        "moves do not die down"
    );
    assert_groups_span_three_racks(&fleet);
}

#[test]
fn no_server_inherits_over_twice_the_median_through_six_losses() {
    let mut fleet = Fleet::generate(0, 3);
    for rack in 0..6 {
        let old_standbys = Vec::from_iter(fleet.tenants.iter().map(|tenant| tenant.standby));
        let inheritances = fleet.lose_rack(rack);
        let mut counts = Vec::from_iter(inheritances.iter().map(|share| share.tenant_count));
        counts.retain(|count| *count > 0);
        counts.sort();
        let (median, max) = (counts[counts.len() / 2], counts[counts.len() - 1]);
        let mut load_counts = vec![0; SERVER_COUNT];
        for (tenant, old_standby) in fleet.tenants.iter().zip(old_standbys) {
            load_counts[tenant.standby] += usize::from(tenant.standby != old_standby);
        }
        let max_load_count = load_counts.into_iter().max().unwrap();
        let summary = format!(
            "rack {rack}: {median} inherited at the median, {max} at most; {max_load_count} new standbys at most"
        );
        println!("{summary}");
        assert!(max <= 2 * median && max_load_count <= 90, "{summary}");
        fleet.restore_servers();
    }
    assert_groups_span_three_racks(&fleet);
}
