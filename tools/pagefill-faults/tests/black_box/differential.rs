//! Random SQL during a fill, with failovers, against stock SQLite: equal results and equal bytes.

use std::{fs::File, os::unix::fs::FileExt, path::Path};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use pagefill_faults::{audit, deployment::Deployment};
use rusqlite::{Connection, ffi};

use crate::{random_sql, scenario::*, unspecified_bytes::UnspecifiedBytes};

const STEP_COUNT: usize = 150;
const STEPS_PER_FAILOVER: usize = 40;

/// How the imported file was made.
#[derive(Default)]
struct Source {
    pragmas: &'static str,
    reserved_byte_count: i32,
    /// The file is in WAL mode and its last commits are only in the `-wal` file.
    has_wal: bool,
}

fn reserve_bytes(connection: &Connection, mut byte_count: i32) -> Result<()> {
    // SAFETY: the handle is open for the call, and SQLITE_FCNTL_RESERVE_BYTES takes a pointer to one int.
    let code = unsafe {
        ffi::sqlite3_file_control(
            connection.handle(),
            c"main".as_ptr(),
            ffi::SQLITE_FCNTL_RESERVE_BYTES,
            (&raw mut byte_count).cast(),
        )
    };
    ensure!(
        code == ffi::SQLITE_OK,
        "SQLITE_FCNTL_RESERVE_BYTES returned {code}"
    );
    Ok(())
}

async fn import_source(deployment: &Deployment, source: &Source, path: &Path) -> Result<()> {
    let connection = open_reference(path)?;
    reserve_bytes(&connection, source.reserved_byte_count)?;
    connection.execute_batch(source.pragmas)?;
    connection.execute_batch(&random_sql::build_setup())?;
    ensure!(
        i32::from(std::fs::read(path)?[20]) == source.reserved_byte_count,
        "the reserved bytes were not set"
    );
    if !source.has_wal {
        return deployment
            .location
            .import_tenant(TENANT, path)
            .await
            .map(drop);
    }
    connection.execute_batch("PRAGMA journal_mode = WAL; PRAGMA wal_autocheckpoint = 0; UPDATE item SET body = 'wal' WHERE id % 9 = 0")?;
    let copy_path = deployment.build_path("copy.db");
    std::fs::copy(path, &copy_path)?;
    std::fs::copy(
        path.with_extension("db-wal"),
        copy_path.with_extension("db-wal"),
    )?;
    deployment
        .location
        .import_tenant(TENANT, &copy_path)
        .await?;
    drop(connection);
    // Leaving WAL mode rewrites the format versions and the change counters, in a way that is not
    // specified. So the reference is the import, once all its other bytes are shown to be right.
    let restored_path = deployment.build_path("imported.db");
    deployment
        .location
        .restore_tenant(TENANT, &restored_path)
        .await?;
    audit::compare_files(&restored_path, path, |offset, block| {
        [18..20, 24..28, 92..96]
            .into_iter()
            .filter(|_| offset == 0)
            .for_each(|range| block[range].fill(0));
    })?;
    // With rollback-journal format versions, opening the reference does not commit a mode change.
    File::options()
        .write(true)
        .open(&restored_path)?
        .write_all_at(&[1, 1], 18)?;
    Ok(std::fs::rename(restored_path, path)?)
}

async fn run_differential(seed: u64, source: Source) -> Result<()> {
    let (mut rng, deployment) = (
        Rng::with_seed(add_test_seed(seed)?),
        Deployment::create(&build_stable_options(3, "3")).await?,
    );
    let path = deployment.build_path("reference.db");
    import_source(&deployment, &source, &path).await?;
    let mut scenario = Scenario::start_imported(deployment, path).await?;
    let mut incomplete_step_count = 0;
    for step_index in 0..STEP_COUNT {
        if step_index % STEPS_PER_FAILOVER == 0 {
            if step_index > 0 {
                scenario.wipe_owner().await?;
            }
            scenario.run_actions(&["fill/pause"]).await?;
        }
        match &random_sql::generate_step(&mut rng)[..] {
            [sql] => scenario.execute(sql).await,
            statements => scenario.execute_stream(statements).await,
        }
        .with_context(|| format!("step {step_index}"))?;
        let actions = [
            "compact",
            "snapshot",
            "gc",
            "checkpoint",
            "fill/resume",
            "fill/pause",
        ];
        scenario
            .run_actions(
                actions
                    .get(rng.usize(..40))
                    .map_or(&[], std::slice::from_ref),
            )
            .await?;
        incomplete_step_count += usize::from(scenario.get_status().await?.state == "incomplete");
    }
    ensure!(
        incomplete_step_count >= 10,
        "only {incomplete_step_count} steps ran during a fill"
    );
    scenario.finish().await
}

macro_rules! define_differential_tests {
    ($($name:ident: $seed:literal, $pragmas:literal $(, $field:ident = $value:literal)?;)*) => {$(
        #[tokio::test(flavor = "multi_thread")]
        async fn $name() -> Result<()> {
            run_differential($seed, Source { pragmas: $pragmas, $($field: $value,)? ..Source::default() }).await
        }
    )*};
}

define_differential_tests! {
    page_size_512_with_full_auto_vacuum_matches: 1, "PRAGMA page_size = 512; PRAGMA auto_vacuum = FULL";
    page_size_1024_with_utf16le_matches: 2, "PRAGMA page_size = 1024; PRAGMA encoding = 'UTF-16le'";
    page_size_2048_with_reserved_bytes_matches: 3, "PRAGMA page_size = 2048; PRAGMA auto_vacuum = FULL", reserved_byte_count = 32;
    page_size_4096_matches: 9, "PRAGMA page_size = 4096";
    page_size_4096_from_wal_source_matches: 4, "PRAGMA page_size = 4096", has_wal = true;
    page_size_8192_with_incremental_vacuum_matches: 5, "PRAGMA page_size = 8192; PRAGMA auto_vacuum = INCREMENTAL";
    page_size_16384_with_utf16be_matches: 6, "PRAGMA page_size = 16384; PRAGMA encoding = 'UTF-16be'";
    page_size_32768_matches: 7, "PRAGMA page_size = 32768";
    page_size_65536_with_full_auto_vacuum_matches: 8, "PRAGMA page_size = 65536; PRAGMA auto_vacuum = FULL";
}

/// Shows that the mask is wide enough for a correct product and narrow enough to catch a wrong row.
#[test]
fn stock_runs_with_different_caches_differ_only_in_unspecified_bytes() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let paths = ["large-cache.db", "small-cache.db"].map(|name| directory.path().join(name));
    for (seed, pragmas) in (0..).zip([
        "PRAGMA page_size = 512; PRAGMA auto_vacuum = FULL",
        "",
        "PRAGMA page_size = 65536; PRAGMA auto_vacuum = INCREMENTAL",
    ]) {
        File::create(&paths[0])?;
        let connection = open_reference(&paths[0])?;
        connection.execute_batch(&format!("{pragmas}; {}", random_sql::build_setup()))?;
        std::fs::copy(&paths[0], &paths[1])?;
        let mut rng = Rng::with_seed(seed);
        for _ in 0..STEP_COUNT {
            let new_connection = open_reference(&paths[1])?;
            new_connection.execute_batch("PRAGMA cache_size = 10")?;
            for sql in random_sql::generate_step(&mut rng) {
                let [rows, other_rows] = [&connection, &new_connection]
                    .map(|connection| audit::query_rows(connection, &sql, []));
                ensure!(rows == other_rows, "{sql:.300} depends on the cache");
                ensure!(
                    rows.as_ref().err().is_none_or(is_constraint_violation),
                    "{sql:.300} is invalid: {rows:?}"
                );
            }
        }
        let unspecified_bytes = UnspecifiedBytes::find_in_file(&paths[0])?;
        let compare_files = || {
            audit::compare_files(&paths[1], &paths[0], |offset, block| {
                unspecified_bytes.mask_block(offset, block)
            })
        };
        compare_files().with_context(|| format!("seed {seed}"))?;
        open_reference(&paths[1])?
            .execute_batch("UPDATE cold SET body = zeroblob(600) WHERE rowid = 3000")?;
        let mut header = [0; 100];
        File::open(&paths[0])?.read_exact_at(&mut header, 0)?;
        File::options()
            .write(true)
            .open(&paths[1])?
            .write_all_at(&header, 0)?;
        ensure!(compare_files().is_err(), "the mask hides a changed row");
    }
    Ok(())
}
