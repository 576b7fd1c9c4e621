//! Random schedules of everything that changes a backup, checked against a copy of every state.

use std::time::Duration;

use pagefill_format::{LogRecord, Txid, envelope::Envelope};
use pagefill_storage::{
    CompactionGoal::*, CompactionJob, Garbage, RestoreTarget, StorageError, collect_closed_tenant,
    sweep_deleted_tenant,
};
use pagefill_store::Store;

use crate::support::*;

const STEP_COUNT: usize = 150;

fn choose_target(owner: &Owner) -> RestoreTarget {
    RestoreTarget::Txid(Txid::new(fastrand::u64(1..=owner.get_txid().get())))
}

/// Checks the outcome of a restore or fork: exact, or refused for a txid that is not retained.
fn check_outcome(owner: &Owner, target: RestoreTarget, outcome: Result<Pages, StorageError>) {
    let RestoreTarget::Txid(txid) = target else {
        unreachable!()
    };
    match outcome {
        Ok(pages) => assert_eq!(pages, owner.states[&txid]),
        Err(StorageError::NoRestorePoint { .. }) => {
            assert!(
                txid < owner.get_txid()
                    && (owner.retention.is_zero() || !owner.states.contains_key(&txid))
            )
        }
        Err(error) => panic!("{target}: {error}"),
    }
}

async fn run_job(job: CompactionJob) {
    // The job of a deposed owner may lose its input, and any job may find the manifest changed.
    match job.run().await {
        Err(error)
            if !error.is_object_missing() && !matches!(error, StorageError::Superseded(_)) =>
        {
            panic!("{error}")
        }
        _ => {}
    }
}

async fn run_schedule(seed: u64, initial: Pages) {
    let store = Store::new_in_memory();
    let retention = if seed.is_multiple_of(3) {
        DAY
    } else {
        Duration::ZERO
    };
    let mut owners = vec![Owner::import(&store, "tenant-0", initial, retention).await];
    let (mut jobs, mut garbage, mut deposed) =
        (Vec::new(), Vec::<Garbage>::new(), Vec::<Owner>::new());
    let copy_store = Store::new_in_memory();
    let copy = claim_copy(&store, &copy_store).await.unwrap();
    let mut deleted = Vec::<Owner>::new();
    for _ in 0..STEP_COUNT {
        let index = fastrand::usize(..owners.len());
        let free_name = (0..4)
            .map(|number| format!("tenant-{number}"))
            .find(|name| owners.iter().all(|owner| owner.name != *name));
        let owner_count = owners.len();
        let owner = &mut owners[index];
        match fastrand::u8(..100) {
            0..4 => {
                let target = choose_target(owner);
                let previous = owner.clone();
                let outcome = owner.restore_in_place(target).await;
                check_outcome(
                    &previous,
                    target,
                    outcome.map(|()| owner.get_pages().clone()),
                );
                deposed.extend(Some(previous).filter(|old| old.position != owner.position));
            }
            4..7 if !deleted.is_empty() => {
                let old = deleted.swap_remove(fastrand::usize(..deleted.len()));
                match old.undelete().await {
                    Ok(undeleted) => owners.push(undeleted),
                    Err(StorageError::TenantExists(_)) => deleted.push(old),
                    Err(StorageError::DeletedTenantNotFound { .. }) if retention.is_zero() => {}
                    Err(error) => panic!("{error}"),
                }
            }
            7..11 => {
                let report = copy.run_round().await.unwrap();
                assert!(report.failures.is_empty(), "{:?}", report.failures);
                for owner in &owners {
                    let copied = owner.read_from(&copy_store);
                    copied.check_backup().await;
                    let target = choose_target(owner);
                    let outcome = copied.restore(target).await.map(|(_, pages)| pages);
                    check_outcome(owner, target, outcome);
                }
            }
            11..14 => {
                _ = collect_closed_tenant(&owner.log.bucket, None)
                    .await
                    .unwrap()
            }
            14..40 => {
                owner
                    .commit(&owner.get_pages().generate_any_write(), fastrand::u64(1..3))
                    .await
            }
            40..58 => {
                let goals = [
                    DueLayers,
                    DueLayersWithin {
                        max_scratch_bytes: 0,
                    },
                    DueTail,
                    Tail,
                    Tail,
                    Tail,
                    ChangeFiles,
                    Snapshot,
                ];
                jobs.extend(owner.compactor.plan(fastrand::choice(goals).unwrap()));
            }
            58..74 if !jobs.is_empty() => {
                run_job(jobs.swap_remove(fastrand::usize(..jobs.len()))).await
            }
            74..78 => garbage.push(owner.compactor.find_garbage().await.unwrap()),
            78..82 if !garbage.is_empty() => _ = garbage.swap_remove(0).delete().await.unwrap(),
            82..85 => {
                if fastrand::bool() {
                    owner.release().await;
                    collect_closed_tenant(&owner.log.bucket, None)
                        .await
                        .unwrap();
                }
                let successor = owner.start_successor().await;
                deposed.push(std::mem::replace(owner, successor));
            }
            85..88 if !deposed.is_empty() => {
                let zombie = fastrand::choice(&deposed).unwrap();
                jobs.extend(zombie.compactor.plan(Tail));
                garbage.extend(zombie.compactor.find_garbage().await);
                sweep_deleted_tenant(&zombie.log.bucket).await.unwrap();
            }
            88..92 if let Some(name) = free_name => {
                let target = if fastrand::bool() {
                    RestoreTarget::Txid(owner.get_txid())
                } else {
                    choose_target(owner)
                };
                let fork = owner.fork(&name, target).await;
                check_outcome(
                    owner,
                    target,
                    fork.clone().map(|fork| fork.get_pages().clone()),
                );
                owners.extend(fork);
            }
            92..95 if owner_count > 1 => {
                owner.delete().await;
                if fastrand::bool() {
                    sweep_deleted_tenant(&owner.log.bucket).await.unwrap();
                }
                deleted.push(owner.clone());
                deposed.push(owners.swap_remove(index));
            }
            95..100 => {
                let target = choose_target(owner);
                check_outcome(
                    owner,
                    target,
                    owner.restore(target).await.map(|(_, pages)| pages),
                );
            }
            _ => {}
        }
    }
    drop(jobs);
    for garbage in garbage {
        garbage.delete().await.unwrap();
    }
    for owner in &owners {
        owner.collect_garbage().await;
    }
    for owner in &owners {
        owner.check_backup().await;
        owner.verify().await.unwrap();
    }

    for owner in &owners {
        owner.delete().await;
    }
    tokio::time::sleep(retention).await;
    // The first sweep may reach a source while its deleted fork is still retained.
    sweep_all(&store).await;
    sweep_all(&store).await;
    copy.run_round().await.unwrap();
    for pattern in ["tenants/", "deleted/", "/layers/", "/boot"] {
        assert_eq!(list_keys(&copy_store, pattern).await, [""; 0]);
    }
    for pattern in ["tenants/", "deleted/"] {
        assert_eq!(list_keys(&store, pattern).await, [""; 0]);
    }
    // A deposed owner may upload after a sweep, so every name is swept once more.
    for owner in &deposed {
        sweep_deleted_tenant(&owner.log.bucket).await.unwrap();
    }
    for key in list_keys(&store, "/log/").await {
        let bytes = store.get(&key, PRIORITY).await.unwrap().unwrap().bytes;
        assert!(LogRecord::decode(&bytes).unwrap().get_commits().is_empty());
    }
    for pattern in ["/layers/", "/boot"] {
        assert_eq!(list_keys(&store, pattern).await, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn random_schedules_match_the_reference() {
    let databases = [
        Pages::generate(512, 100),
        Pages::generate(512, 5000),
        Pages::generate(512, 30_000),
        Pages::generate(1024, 9000),
    ];
    for seed in list_seeds(24) {
        eprintln!("PAGEFILL_TEST_SEED={seed}");
        fastrand::seed(seed);
        run_schedule(seed, databases[seed as usize % 4].clone()).await;
    }
}
