//! The kinds of schedule. Each aims its traffic and faults at one kind of defect.

use clap::ValueEnum;

use crate::{
    bucket::StoreFault,
    disk::DiskFault,
    faults::{Fault, Stop, draw_fault_kinds},
    random::{choose, draw_chance},
    transaction::Style,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Profile {
    /// A few kinds of fault, drawn from all
    Mixed,
    /// Page reads fail on incomplete tenants, and clients go on after errors
    MissingPages,
    /// Cursors that write, while their servers stop
    Cursors,
    /// Forks of deleted sources, while a proxy answers 404
    StrayNotFound,
    /// Disks fill up, fail syncs and fail altogether
    FailingDisks,
    /// One disk stays full or failed under large writes, and memory must stay bounded
    DiskOutage,
}

/// Each profile's share of the seeds.
const WEIGHTS: [(Profile, usize); 6] = [
    (Profile::Mixed, 596),
    (Profile::MissingPages, 60),
    (Profile::Cursors, 20),
    (Profile::StrayNotFound, 60),
    (Profile::FailingDisks, 50),
    (Profile::DiskOutage, 2),
];

/// What runs beside a round's clients and faults.
#[derive(Clone, Copy, Debug)]
pub enum SideOperation {
    Nothing,
    IntegrityCheck,
    Restore,
    Fork,
    /// Deletes the tenant, and imports other data under its name.
    Replacement,
    /// Forks the tenant, and then deletes it.
    ForkAndDeletion,
}

/// What the rounds of a schedule draw from.
pub struct Mix {
    pub faults: Vec<Fault>,
    pub styles: Vec<Style>,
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
            Self::Mixed | Self::DiskOutage => {
                if draw_chance(0.2) {
                    side_operations.extend([Fork, Fork, Replacement, Replacement, ForkAndDeletion]);
                }
                draw_fault_kinds()
            }
            Self::MissingPages => {
                styles = vec![Style::Unconditional, choose(&styles)];
                side_operations = vec![Nothing, IntegrityCheck];
                vec![Fault::PageReadOutage, Fault::PageReadOutage, kill]
            }
            Self::Cursors => {
                styles = vec![Style::LargeCursor, Style::Cursor, Style::Cursor];
                vec![kill, Fault::Restart(Stop::Shutdown), Fault::Isolation]
            }
            Self::StrayNotFound => {
                side_operations = vec![ForkAndDeletion, ForkAndDeletion, Restore, Fork];
                let stray_reply = Fault::Store(StoreFault::StrayNotFound);
                vec![stray_reply, stray_reply, Fault::Maintenance, kill]
            }
            Self::FailingDisks => {
                let mut faults = DiskFault::ALL.map(Fault::Disk).to_vec();
                faults.extend([kill, Fault::Maintenance]);
                faults
            }
        };
        if self != Self::Mixed && draw_chance(0.3) {
            faults.extend(draw_fault_kinds());
        }
        Mix {
            faults,
            styles,
            side_operations,
        }
    }
}
