//! A request whose upload fails after its commits leaves nothing behind, although its txids are used again.

use pagefill_volume::VolumeError;

use super::*;

/// Calls `observe_upload`, and then refuses the upload.
struct FailingUpload {
    threshold_bytes: u64,
    observe_upload: Box<dyn Fn() + Send + Sync>,
}

impl Tenant {
    fn with_failing_upload(&self, upload: FailingUpload) -> Self {
        Self {
            write_access: self.write_access.with_admission(Arc::new(upload)),
            database: self.database.clone(),
            durable_count: 0,
        }
    }
}

impl WriteAdmission for FailingUpload {
    fn admit_write(&self, _: WriteStage) -> Result<(), FileError> {
        Ok(())
    }

    fn get_size_quota(&self) -> Option<u64> {
        None
    }

    fn find_upload_threshold(&self, byte_count: u64) -> Option<u64> {
        (byte_count > self.threshold_bytes).then_some(self.threshold_bytes)
    }

    fn upload_changes(&self, _: &[Arc<Change>], _: bool) -> Result<(), FileError> {
        (self.observe_upload)();
        Err(FileError::Refused("the store is down".into()))
    }

    fn submit_overdue_changes(&self, _: Vec<Arc<Change>>) {
        unreachable!("no statement is overdue")
    }
}

const READ_STATE: &str = "SELECT (SELECT sum(value) FROM a), (SELECT sum(value) FROM b),
    (SELECT group_concat(name) FROM sqlite_schema), * FROM pragma_integrity_check";

#[tokio::test(flavor = "multi_thread")]
async fn failed_upload_withdraws_all_commits_of_its_request_and_no_other() {
    for script in [
        "UPDATE a SET value = 1; CREATE TABLE c (id); INSERT INTO c VALUES (zeroblob(9000))",
        "CREATE TABLE c (id); DELETE FROM a; BEGIN; UPDATE b SET value = 3",
    ] {
        run_on_tenant(move |tenant| {
            let [mut writer, mut reader] = [(); 2].map(|()| tenant.connect());
            tenant.execute(&mut reader, "UPDATE b SET value = 2");
            tenant.execute(&mut reader, "BEGIN; SELECT * FROM b WHERE id = 1");
            let expected = tenant.execute(&mut tenant.connect(), READ_STATE).results;
            let (volume, (sender, snapshots)) = (tenant.database.volume.clone(), mpsc::channel());
            let begin_snapshot = Box::new(move || _ = sender.send(volume.begin_snapshot()));
            let failing_tenant = tenant.with_failing_upload(FailingUpload {
                threshold_bytes: 0,
                observe_upload: begin_snapshot,
            });
            assert_eq!(failing_tenant.execute(&mut writer, script).commit_count, 0);
            tenant.database.release_connection(writer);
            assert!(tenant.database.take_idle_connection().is_none());
            assert_eq!(tenant.execute(&mut reader, READ_STATE).results, expected);

            let script =
                "UPDATE b SET value = 4; COMMIT; CREATE TABLE d (id); INSERT INTO d VALUES (1)";
            tenant.expect(&mut reader, script, ("OK", 4));
            tenant.expect(&mut reader, "SELECT * FROM c", ("SQLITE_ERROR", 3));
            let state = tenant.execute(&mut tenant.connect(), READ_STATE).results;
            let row = &state[0]["response"]["result"]["rows"][0];
            assert_eq!(
                [0, 1, 3].map(|index| &row[index]["value"]),
                ["30000", "1200", "ok"]
            );
            let result = snapshots.recv().unwrap().read_page(1, &mut [0; 512]);
            assert!(matches!(result, Err(VolumeError::SnapshotExpired)));
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn versions_of_one_page_count_once_toward_the_upload_threshold() {
    run_on_tenant(|tenant| {
        let tenant = tenant.with_failing_upload(FailingUpload {
            threshold_bytes: 4 * 512,
            observe_upload: Box::new(|| {}),
        });
        let update = "UPDATE a SET value = value + 1 WHERE id = 1";
        let outcome = tenant.execute_statements(&mut tenant.connect(), [update; 20]);
        assert_eq!(outcome.commit_count, 20);
        let outcome =
            tenant.execute_statements(&mut tenant.connect(), [update, "UPDATE b SET value = 1"]);
        assert_eq!(outcome.commit_count, 0);
    })
    .await;
}
