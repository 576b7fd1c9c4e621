//! Prints the balance of a simulated fleet through the loss and return of a rack.
//!
//! Usage: `placement [SEED]`

#[path = "../tests/cluster/placement/fleet.rs"]
mod fleet;

use fleet::*;
use pagefill_cluster::placement::Load;

fn print_balance(fleet: &Fleet, stage: &str, rebalancing: Rebalancing) {
    let Rebalancing {
        round_count,
        move_count,
        moved_bytes,
    } = rebalancing;
    print!(
        "{stage:<12} {round_count:>4} rounds {move_count:>5} moves {:>5} GB",
        moved_bytes / 1_000_000_000
    );
    let spreads = [
        ("cost", fleet.measure_spread(Load::get_owned_cost)),
        ("bytes", fleet.measure_spread(|load| load.owned_bytes)),
        ("tenants", fleet.measure_spread(|load| load.owned_count)),
        (
            "standby bytes",
            fleet.measure_spread(|load| load.standby_bytes),
        ),
    ];
    for (name, Spread { min, max }) in spreads {
        print!(" | {name} {min:.2}-{max:.2}");
    }
    println!(" | group peers {}", fleet.count_max_group_peers());
}

fn print_rebalancing(fleet: &mut Fleet) {
    for round_count in [10, 10, 80, 100] {
        let rebalancing = fleet.rebalance(round_count);
        print_balance(fleet, "  then", rebalancing);
    }
}

fn main() {
    let seed = std::env::args()
        .nth(1)
        .map_or(0, |text| text.parse().expect("SEED is an integer"));
    let mut fleet = Fleet::generate(seed, 1);
    println!("Each range is the lowest and highest server, divided by the mean.");
    print_balance(&fleet, "created", Rebalancing::default());
    print_rebalancing(&mut fleet);

    let inheritances = fleet.lose_rack(0);
    print_balance(&fleet, "rack lost", Rebalancing::default());
    let (tenant_counts, byte_counts) = (
        inheritances.iter().map(|share| share.tenant_count),
        inheritances.iter().map(|share| share.byte_count),
    );
    println!(
        "  {} tenants ({} GB) went to {} of {} survivors; the most on one: {} tenants, {} GB",
        tenant_counts.clone().sum::<usize>(),
        byte_counts.clone().sum::<u64>() / 1_000_000_000,
        tenant_counts.clone().filter(|count| *count > 0).count(),
        inheritances.len(),
        tenant_counts.max().unwrap_or(0),
        byte_counts.max().unwrap_or(0) / 1_000_000_000,
    );
    let rebalancing = fleet.rebalance(20);
    print_balance(&fleet, "  then", rebalancing);

    fleet.restore_servers();
    print_balance(&fleet, "rack is back", Rebalancing::default());
    print_rebalancing(&mut fleet);
}
