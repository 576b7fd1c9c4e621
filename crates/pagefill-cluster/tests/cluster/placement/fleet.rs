//! A fleet without I/O, which makes the servers' placement decisions with the servers' functions.

use pagefill_cluster::{
    Liveness,
    placement::{
        Candidate, GroupPeers, Load, choose_group, choose_move, compute_mean_cost, is_move_due,
        rank_members,
    },
};
use pagefill_format::{NodeIdentity, TenantName};

pub const SERVER_COUNT: usize = 600;
pub const RACK_COUNT: usize = 21;
pub const TENANT_COUNT: usize = 40_000;
/// Servers are pinged after this many new tenants, and four times in the repair after a rack's loss.
const TENANTS_PER_PING: usize = 1500;
const DISK_BYTES: u64 = 400_000_000_000;
const MEDIAN_BYTES: f64 = 1e9;
const LOG_SIZE_DEVIATION: f64 = 1.0;
const BUSIEST_REQUESTS_PER_SECOND: u64 = 1000;

pub struct Tenant {
    name: TenantName,
    pub load: Load,
    pub owner: usize,
    pub standby: usize,
    pub witness: usize,
}

/// A server's index is also its incarnation, and its rack is that index modulo `RACK_COUNT`.
pub struct Fleet {
    pub tenants: Vec<Tenant>,
    members: Vec<NodeIdentity>,
    loads: Vec<Load>,
    /// For each server and rack, how many of the rack's tenants have that server as their standby.
    rack_standby_counts: Vec<[u32; RACK_COUNT]>,
    /// Those counts as of the last pings.
    reported_counts: Vec<[u32; RACK_COUNT]>,
    /// For each owner and server, how often the first has chosen the second as a standby since then.
    unreported_counts: Vec<[u32; SERVER_COUNT]>,
    /// Every server, the lost ones included.
    identities: Vec<NodeIdentity>,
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

fn create_identity(index: usize, zone_count: usize) -> NodeIdentity {
    let rack = index % RACK_COUNT;
    NodeIdentity {
        id: format!("server-{index}"),
        incarnation: index as u64,
        rack: format!("{}/{rack}", rack % zone_count),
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
    pub fn generate(seed: u64, zone_count: usize) -> Self {
        fastrand::seed(seed);
        let identities =
            Vec::from_iter((0..SERVER_COUNT).map(|index| create_identity(index, zone_count)));
        let mut fleet = Self {
            tenants: Vec::new(),
            members: identities.clone(),
            identities,
            rack_standby_counts: vec![[0; RACK_COUNT]; SERVER_COUNT],
            reported_counts: Vec::new(),
            unreported_counts: Vec::new(),
            loads: vec![
                Load {
                    has_store_access: true,
                    available_bytes: DISK_BYTES,
                    ..Load::default()
                };
                SERVER_COUNT
            ],
        };
        for index in 0..TENANT_COUNT {
            if index % TENANTS_PER_PING == 0 {
                fleet.report_counts();
            }
            let name: TenantName = format!("tenant-{seed}-{index}").parse().unwrap();
            let owner = rank_members(&fleet.members, &name)[0].incarnation as usize;
            let requests_per_second = BUSIEST_REQUESTS_PER_SECOND / (index as u64 + 1);
            let load = Load {
                owned_count: 1,
                owned_bytes: generate_size(),
                requests_per_second,
                ..Load::default()
            };
            let [standby, witness] = fleet.find_group(&name, load, owner, [None, None]);
            fleet.tenants.push(Tenant {
                name,
                load,
                owner,
                standby,
                witness,
            });
            fleet.account(index, 1);
        }
        fleet
    }

    fn report_counts(&mut self) {
        self.reported_counts = self.rack_standby_counts.clone();
        self.unreported_counts = vec![[0; SERVER_COUNT]; SERVER_COUNT];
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
        let available_bytes = &mut self.loads[owner].available_bytes;
        *available_bytes = available_bytes.strict_add_signed(-sign * load.owned_bytes as i64);
        add(&mut self.loads[standby].standby_count, 1);
        add(&mut self.loads[standby].standby_bytes, load.owned_bytes);
        let count = &mut self.rack_standby_counts[standby][owner % RACK_COUNT];
        *count = count.strict_add_signed(sign as i32);
    }

    fn find_group(
        &mut self,
        name: &TenantName,
        load: Load,
        owner: usize,
        kept: [Option<usize>; 2],
    ) -> [usize; 2] {
        let candidates: Vec<_> = self
            .members
            .iter()
            .map(|identity| Candidate {
                identity,
                liveness: Liveness::Alive,
                load: Some(Load {
                    rack_standby_count: Some(
                        self.reported_counts[identity.incarnation as usize][owner % RACK_COUNT]
                            + self.unreported_counts[owner][identity.incarnation as usize],
                    ),
                    ..self.loads[identity.incarnation as usize]
                }),
            })
            .collect();
        let [standby, witness] = kept.map(|member| Some(self.identities[member?].clone()));
        let (identity, kept) = (&self.identities[owner], GroupPeers { standby, witness });
        let group = choose_group(identity, name, load.owned_bytes, &kept, &candidates);
        let is_new_standby = group.standby != kept.standby;
        let peers =
            [group.standby, group.witness].map(|member| member.unwrap().incarnation as usize);
        self.unreported_counts[owner][peers[0]] += u32::from(is_new_standby);
        peers
    }

    /// Makes `owner` the tenant's owner, which then fills the roles that are not in `kept`.
    fn assign(&mut self, tenant_index: usize, owner: usize, kept: [Option<usize>; 2]) {
        self.account(tenant_index, -1);
        let Tenant { name, load, .. } = &self.tenants[tenant_index];
        let [standby, witness] = self.find_group(&name.clone(), *load, owner, kept);
        let tenant = &mut self.tenants[tenant_index];
        (tenant.owner, tenant.standby, tenant.witness) = (owner, standby, witness);
        self.account(tenant_index, 1);
    }

    /// Returns the most servers with which one server shares groups.
    pub fn count_max_group_peers(&self) -> usize {
        let mut peers = vec![std::collections::BTreeSet::new(); SERVER_COUNT];
        for tenant in &self.tenants {
            let group = [tenant.owner, tenant.standby, tenant.witness];
            group.iter().for_each(|member| peers[*member].extend(group));
        }
        peers.iter().map(|peers| peers.len()).max().unwrap() - 1
    }

    /// Removes a rack. Returns what each survivor took over as a standby.
    pub fn lose_rack(&mut self, rack: usize) -> Vec<Inheritance> {
        let is_lost = |server: usize| server % RACK_COUNT == rack;
        self.members
            .retain(|member| !is_lost(member.incarnation as usize));
        let mut inheritances = vec![Inheritance::default(); SERVER_COUNT];
        // The takeovers come first, and all use the pings from before the loss.
        let (lost_indexes, other_indexes): (Vec<_>, Vec<_>) =
            (0..TENANT_COUNT).partition(|index| is_lost(self.tenants[*index].owner));
        for (step, index) in lost_indexes.into_iter().chain(other_indexes).enumerate() {
            if step % (TENANT_COUNT / 4) == 0 {
                self.report_counts();
            }
            let Tenant {
                load,
                owner,
                standby,
                witness,
                ..
            } = self.tenants[index];
            if is_lost(owner) {
                inheritances[standby].tenant_count += 1;
                inheritances[standby].byte_count += load.owned_bytes;
                self.assign(index, standby, [None, Some(witness)]);
            } else if is_lost(standby) || is_lost(witness) {
                self.assign(index, owner, [Some(standby), Some(witness)]);
            }
        }
        self.members
            .iter()
            .map(|member| inheritances[member.incarnation as usize])
            .collect()
    }

    /// Brings every server back, with an empty disk.
    pub fn restore_servers(&mut self) {
        self.members = self.identities.clone();
    }

    /// Lets `target` ask a source for a tenant, both chosen on `loads`. Returns the tenant's index.
    fn request_tenant(&self, target: usize, loads: &[Load], mean_cost: u64) -> Option<usize> {
        let sources = self
            .members
            .iter()
            .map(|member| member.incarnation as usize);
        let is_due =
            |source: &usize| is_move_due(loads[*source], self.loads[target], Some(mean_cost));
        let source = fastrand::choice(sources.filter(is_due).collect::<Vec<_>>())?;
        let (indexes, tenant_loads): (Vec<_>, Vec<_>) = (self.tenants.iter().enumerate())
            .filter(|(_, tenant)| tenant.owner == source)
            .map(|(index, tenant)| (index, tenant.load))
            .unzip();
        choose_move(
            self.loads[source],
            &tenant_loads,
            self.loads[target],
            Some(mean_cost),
        )
        .map(|index| indexes[index])
    }

    /// In a round each server asks for one tenant. It knows its peers' loads from before the round.
    pub fn rebalance(&mut self, round_count: usize) -> Rebalancing {
        let mut report = Rebalancing {
            round_count,
            ..Rebalancing::default()
        };
        let servers: Vec<_> = self
            .members
            .iter()
            .map(|member| member.incarnation as usize)
            .collect();
        for _ in 0..round_count {
            self.report_counts();
            let loads = self.loads.clone();
            let mean_cost = compute_mean_cost(servers.iter().map(|server| loads[*server]));
            for target in &servers {
                if let Some(tenant_index) = self.request_tenant(*target, &loads, mean_cost) {
                    report.move_count += 1;
                    report.moved_bytes += self.tenants[tenant_index].load.owned_bytes;
                    self.assign(tenant_index, *target, [None, None]);
                }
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
