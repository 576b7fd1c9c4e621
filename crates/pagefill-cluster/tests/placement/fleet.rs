//! A fleet without I/O, which makes the servers' placement decisions with the servers' functions.

use pagefill_cluster::placement::{
    CHOICE_COUNT, Load, choose_move, choose_standby, list_standby_candidates, rank_members,
};
use pagefill_format::{NodeIdentity, TenantName};

pub const SERVER_COUNT: usize = 600;
pub const RACK_COUNT: usize = 21;
pub const TENANT_COUNT: usize = 40_000;
const SAMPLED_PEER_COUNT: usize = 12;
const MEDIAN_BYTES: f64 = 1e9;
const LOG_SIZE_DEVIATION: f64 = 1.0;
const BUSIEST_REQUESTS_PER_SECOND: u64 = 1000;

pub struct Tenant {
    name: TenantName,
    pub load: Load,
    pub owner: usize,
    pub standby: usize,
}

/// A server's index is also its incarnation, and its rack is that index modulo `RACK_COUNT`.
pub struct Fleet {
    pub tenants: Vec<Tenant>,
    members: Vec<NodeIdentity>,
    loads: Vec<Load>,
}

#[derive(Debug, Default)]
pub struct Rebalancing {
    pub round_count: usize,
    pub move_count: usize,
    pub moved_bytes: u64,
}

/// The lowest and highest value, each divided by the mean.
#[derive(Debug)]
pub struct Spread {
    pub min: f64,
    pub max: f64,
}

/// What one survivor took over from a lost rack.
#[derive(Clone, Copy, Default)]
pub struct Inheritance {
    pub tenant_count: usize,
    pub byte_count: u64,
}

fn create_identity(index: usize) -> NodeIdentity {
    NodeIdentity {
        id: format!("server-{index}"),
        incarnation: index as u64,
        rack: (index % RACK_COUNT).to_string(),
        address: String::new(),
    }
}

/// Returns a log-normal size from 200 MB to 30 GB.
fn generate_size() -> u64 {
    let normal = (-2.0 * (1.0 - fastrand::f64()).ln()).sqrt()
        * (std::f64::consts::TAU * fastrand::f64()).cos();
    (MEDIAN_BYTES * (LOG_SIZE_DEVIATION * normal).exp()).clamp(200e6, 30e9) as u64
}

impl Fleet {
    /// Creates the tenants one at a time. Their request rates follow Zipf's law.
    pub fn generate(seed: u64) -> Self {
        fastrand::seed(seed);
        let mut fleet = Self {
            tenants: Vec::new(),
            members: (0..SERVER_COUNT).map(create_identity).collect(),
            loads: vec![Load::default(); SERVER_COUNT],
        };
        for index in 0..TENANT_COUNT {
            let name: TenantName = format!("tenant-{seed}-{index}").parse().unwrap();
            let owner = rank_members(&fleet.members, &name)[0].incarnation as usize;
            let standby = fleet.find_standby(&name, owner);
            let requests_per_second = BUSIEST_REQUESTS_PER_SECOND / (index as u64 + 1);
            let load = Load {
                owned_count: 1,
                owned_bytes: generate_size(),
                requests_per_second,
                ..Load::default()
            };
            fleet.tenants.push(Tenant {
                name,
                load,
                owner,
                standby,
            });
            fleet.account(index, 1);
        }
        fleet
    }

    /// Adds a tenant to the loads of its servers, or with `sign` -1 removes it.
    fn account(&mut self, tenant_index: usize, sign: i64) {
        let Tenant {
            load,
            owner,
            standby,
            ..
        } = self.tenants[tenant_index];
        let add =
            |total: &mut u64, value: u64| *total = total.strict_add_signed(sign * value as i64);
        add(&mut self.loads[owner].owned_count, 1);
        add(&mut self.loads[owner].owned_bytes, load.owned_bytes);
        add(
            &mut self.loads[owner].requests_per_second,
            load.requests_per_second,
        );
        add(&mut self.loads[standby].standby_count, 1);
        add(&mut self.loads[standby].standby_bytes, load.owned_bytes);
    }

    fn find_standby(&self, name: &TenantName, owner: usize) -> usize {
        let [other_racks, _] =
            list_standby_candidates(&self.members, name, &create_identity(owner));
        let candidates = other_racks
            .iter()
            .take(CHOICE_COUNT)
            .map(|member| member.incarnation as usize);
        choose_standby(candidates.map(|index| (index, self.loads[index]))).unwrap()
    }

    /// Makes `owner` the tenant's owner, which then chooses a standby.
    fn assign(&mut self, tenant_index: usize, owner: usize) {
        self.account(tenant_index, -1);
        let standby = self.find_standby(&self.tenants[tenant_index].name, owner);
        (
            self.tenants[tenant_index].owner,
            self.tenants[tenant_index].standby,
        ) = (owner, standby);
        self.account(tenant_index, 1);
    }

    /// Removes a rack. Returns what each survivor took over as a standby.
    pub fn lose_rack(&mut self, rack: usize) -> Vec<Inheritance> {
        let is_lost = |server: usize| server % RACK_COUNT == rack;
        self.members
            .retain(|member| !is_lost(member.incarnation as usize));
        let mut inheritances = vec![Inheritance::default(); SERVER_COUNT];
        for index in 0..TENANT_COUNT {
            let Tenant {
                load,
                owner,
                standby,
                ..
            } = self.tenants[index];
            if is_lost(owner) {
                inheritances[standby].tenant_count += 1;
                inheritances[standby].byte_count += load.owned_bytes;
                self.assign(index, standby);
            } else if is_lost(standby) {
                self.assign(index, owner);
            }
        }
        self.members
            .iter()
            .map(|member| inheritances[member.incarnation as usize])
            .collect()
    }

    /// Brings every server back, with an empty disk.
    pub fn restore_servers(&mut self) {
        self.members = (0..SERVER_COUNT).map(create_identity).collect();
    }

    /// Lets every server plan one move, all on the loads from before the round. Returns the moves.
    fn plan_moves(&self) -> Vec<(usize, usize)> {
        let mut owned = vec![Vec::new(); SERVER_COUNT];
        for (index, tenant) in self.tenants.iter().enumerate() {
            owned[tenant.owner].push(index);
        }
        let servers = || {
            self.members
                .iter()
                .map(|member| member.incarnation as usize)
        };
        let plan_move = |server: usize| {
            let peers = fastrand::choose_multiple(
                servers().filter(|peer| *peer != server),
                SAMPLED_PEER_COUNT,
            );
            let peer_loads: Vec<_> = peers.iter().map(|peer| self.loads[*peer]).collect();
            let tenant_loads: Vec<_> = owned[server]
                .iter()
                .map(|index| self.tenants[*index].load)
                .collect();
            let (tenant_index, peer_index) =
                choose_move(self.loads[server], &tenant_loads, &peer_loads)?;
            Some((owned[server][tenant_index], peers[peer_index]))
        };
        servers().filter_map(plan_move).collect()
    }

    pub fn rebalance(&mut self, round_count: usize) -> Rebalancing {
        let mut report = Rebalancing {
            round_count,
            ..Rebalancing::default()
        };
        for _ in 0..round_count {
            for (tenant_index, target) in self.plan_moves() {
                report.move_count += 1;
                report.moved_bytes += self.tenants[tenant_index].load.owned_bytes;
                self.assign(tenant_index, target);
            }
        }
        report
    }

    pub fn measure_spread(&self, get_value: impl Fn(&Load) -> u64) -> Spread {
        let values = self
            .members
            .iter()
            .map(|member| get_value(&self.loads[member.incarnation as usize]) as f64);
        let mean = values.clone().sum::<f64>() / self.members.len() as f64;
        Spread {
            min: values.clone().fold(f64::MAX, f64::min) / mean,
            max: values.fold(0.0, f64::max) / mean,
        }
    }
}
