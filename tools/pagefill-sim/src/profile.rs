//! The kinds of schedule. Each aims its traffic and faults at one kind of defect.

use clap::ValueEnum;

use crate::{
    bucket::StoreFault,
    disk::DiskFault,
    faults::{Fault, draw_fault_kinds},
    keyed::KeyKind,
    random::{choose, draw_chance},
    restart::Stop,
    transaction::Style,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Profile {
    /// A few kinds of fault, drawn from all
    Mixed,
    /// Replicated tenants lose the power and the disks of some or all of their servers
    PowerFailures,
    /// Page reads fail on incomplete tenants, and clients go on after errors
    MissingPages,
    /// Cursors that write, while their servers stop
    Cursors,
    /// Tenants are deleted and created again while their requests are being retried
    Recreation,
    /// Restores in place and undeletions, under traffic and faults
    Undo,
    /// Forks of deleted sources, while a proxy answers 404
    StrayNotFound,
    /// Restores by timestamp, while wall clocks are wrong
    SkewedClocks,
    /// Hosts are suspended, which stops their monotonic clocks
    Suspends,
    /// Disks fill up, fail syncs and fail altogether
    FailingDisks,
    /// One disk stays full or failed under large writes, and memory must stay bounded
    DiskOutage,
    /// One server has no access to the store, and the tenant must stay available
    StoreCutoff,
    /// The owner is lost, alone or with its standby, and the tenant must answer in the documented time
    ServerLoss,
    /// The members of a replicated group lose their disks in turn, during and after its rebuild
    GroupRebuild,
    /// Routers are lost while their writes wait, and the next read must settle each
    LostRouters,
    /// Clients hedge, repeat and settle their requests by idempotency keys, while servers are lost
    Keys,
    /// Interactive transactions follow commits that a slow store and a lost owner may discard
    Transactions,
    /// Hundreds of tenants open at once
    OpenBurst,
    /// The store is slow or throttles for every server, and no tenant may move
    StoreOverload,
}

/// Each profile's share of 1,000 seeds. A burst of opens costs as much as 200 other schedules.
/// The profiles that are not listed run only with `--profile`.
const WEIGHTS: [(Profile, usize); 15] = [
    (Profile::OpenBurst, 1),
    (Profile::Mixed, 407),
    (Profile::Keys, 50),
    (Profile::Undo, 60),
    (Profile::PowerFailures, 80),
    (Profile::MissingPages, 60),
    (Profile::Cursors, 20),
    (Profile::Recreation, 70),
    (Profile::StrayNotFound, 60),
    (Profile::SkewedClocks, 50),
    (Profile::Suspends, 60),
    (Profile::FailingDisks, 50),
    (Profile::DiskOutage, 2),
    (Profile::StoreCutoff, 25),
    (Profile::StoreOverload, 5),
];

/// What runs beside a round's clients and faults.
#[derive(Clone, Copy, Debug)]
pub enum SideOperation {
    Nothing,
    IntegrityCheck,
    Restore,
    TimestampRestore,
    Fork,
    /// Deletes the tenant, and imports other data under its name.
    Replacement,
    /// The same, while the router of a write is paused and its owner has been killed.
    ReplacementDuringRetry,
    /// Forks the tenant, and then deletes it.
    ForkAndDeletion,
    RestoreInPlace,
    /// Deletes the tenant, and brings it back.
    Undeletion,
}

/// What the rounds of a schedule draw from.
pub struct Mix {
    pub faults: Vec<Fault>,
    pub styles: Vec<Style>,
    pub key_kinds: Vec<Option<KeyKind>>,
    pub side_operations: Vec<SideOperation>,
}

impl Profile {
    pub fn draw() -> Self {
        let mut index = fastrand::usize(..WEIGHTS.iter().map(|(_, weight)| weight).sum::<usize>());
        for (profile, weight) in WEIGHTS {
            match index.checked_sub(weight) {
                Some(rest) => index = rest,
                None => return profile,
            }
        }
        unreachable!("the index is less than the sum of the weights")
    }

    pub fn draw_mix(self) -> Mix {
        use SideOperation::*;
        let mut styles = vec![Style::Batch; 16];
        styles.extend([Style::Interactive, Style::Unconditional, Style::Cursor]);
        let mut side_operations = vec![Nothing; 7];
        side_operations.extend([Restore, IntegrityCheck]);
        let kill = Fault::Restart(choose(&[Stop::Kill, Stop::PowerLoss]));
        let mut faults = match self {
            Self::Mixed
            | Self::DiskOutage
            | Self::StoreCutoff
            | Self::ServerLoss
            | Self::GroupRebuild
            | Self::LostRouters
            | Self::OpenBurst
            | Self::StoreOverload => {
                if draw_chance(0.2) {
                    side_operations.extend([Fork, Fork, Replacement, Replacement, ForkAndDeletion]);
                }
                draw_fault_kinds()
            }
            Self::Keys => {
                styles = vec![Style::Batch, Style::Batch, Style::Interactive];
                vec![
                    kill,
                    kill,
                    Fault::Pause,
                    Fault::Isolation,
                    Fault::Maintenance,
                ]
            }
            Self::Transactions => {
                styles = vec![Style::Batch, Style::Interactive];
                let store_fault = choose(&[StoreFault::SlowRequest, StoreFault::WritesDown]);
                vec![
                    Fault::Partition,
                    Fault::Partition,
                    Fault::Store(store_fault),
                    kill,
                ]
            }
            Self::PowerFailures => vec![Fault::PowerFailure, Fault::PowerFailure, kill],
            Self::MissingPages => {
                styles = vec![Style::Unconditional, choose(&styles)];
                side_operations = vec![Nothing, IntegrityCheck];
                vec![Fault::PageReadOutage, Fault::PageReadOutage, kill]
            }
            Self::Cursors => {
                styles = vec![Style::LargeCursor, Style::Cursor, Style::Cursor];
                vec![kill, Fault::Restart(Stop::Shutdown), Fault::Isolation]
            }
            Self::Recreation => {
                side_operations = vec![Replacement, ReplacementDuringRetry, Nothing];
                let store_fault = choose(&[StoreFault::Down, StoreFault::LostReply]);
                vec![Fault::Pause, Fault::Pause, kill, Fault::Store(store_fault)]
            }
            Self::Undo => {
                side_operations = vec![RestoreInPlace, RestoreInPlace, Nothing];
                side_operations.push(choose(&[Undeletion, Fork]));
                draw_fault_kinds()
            }
            Self::StrayNotFound => {
                side_operations = vec![ForkAndDeletion, ForkAndDeletion, Restore, Fork];
                let stray_reply = Fault::Store(StoreFault::StrayNotFound);
                vec![stray_reply, stray_reply, Fault::Maintenance, kill]
            }
            Self::SkewedClocks => {
                side_operations = vec![TimestampRestore];
                vec![Fault::ClockJump, Fault::Maintenance, kill]
            }
            Self::Suspends => vec![Fault::Suspend, choose(&[Fault::Suspend, Fault::Isolation])],
            Self::FailingDisks => {
                let mut faults = DiskFault::ALL.map(Fault::Disk).to_vec();
                faults.extend([kill, Fault::Maintenance]);
                faults
            }
        };
        if self != Self::Mixed && draw_chance(0.3) {
            faults.extend(draw_fault_kinds());
        }
        let mut key_kinds = vec![None, choose(&[None, Some(KeyKind::Timed)])];
        if self == Self::Keys {
            key_kinds = vec![
                Some(KeyKind::Timed),
                Some(KeyKind::Timed),
                Some(KeyKind::Opaque),
            ];
        } else if draw_chance(0.2) {
            key_kinds.push(Some(KeyKind::Opaque));
        }
        Mix {
            faults,
            key_kinds,
            styles,
            side_operations,
        }
    }
}
