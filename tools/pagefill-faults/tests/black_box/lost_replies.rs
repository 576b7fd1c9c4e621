//! Requests that took effect while their reply, or a later step, was lost.

use anyhow::{Result, ensure};
use pagefill_faults::{
    audit,
    network::{Endpoint, Link},
};
use pagefill_s3sim::FaultKind;
use pagefill_testkit::{HranaError, StatementResult, wait_until};
use tokio::task::JoinHandle;

use crate::scenario::*;

const SERVER_COUNT: usize = 4;
const CREATE_TABLE: &str = "CREATE TABLE IF NOT EXISTS entry(value)";

/// A write that the owner has committed, and whose reply is held on its way to the forwarding server.
struct HeldWrite {
    owner: usize,
    router: usize,
    links: Vec<Link>,
    response: JoinHandle<Result<Vec<StatementResult>, HranaError>>,
}

/// Inserts `value` through a server outside the tenant's group. That server receives nothing from
/// the senders that `list_senders(owner)` returns.
async fn start_held_write(
    scenario: &Scenario,
    value: usize,
    list_senders: impl Fn(usize) -> Vec<Endpoint>,
) -> Result<HeldWrite> {
    let deployment = &scenario.deployment;
    let (owner, _) = deployment.wait_for_owner_and_standby(TENANT).await?;
    let members = deployment.find_member_indexes(&scenario.get_status().await?);
    let router = (0..SERVER_COUNT)
        .find(|index| !members.contains(&Some(*index)))
        .unwrap();
    let links: Vec<_> = list_senders(owner)
        .into_iter()
        .map(|sender| (sender, Endpoint::Server(router)))
        .collect();
    let (client, owner_client) = (
        deployment.build_client(router),
        deployment.build_client(owner),
    );
    // The upload is held, so that the request arrives before the partition and the reply after it.
    let upload = build_fault_point(FaultKind::Stall, "PUT", "/log/");
    deployment
        .set_store_faults(std::slice::from_ref(&upload))
        .await?;
    let response = tokio::spawn(async move {
        let insert = format!("INSERT INTO entry VALUES ({value})");
        client
            .execute_transaction(TENANT, &[CREATE_TABLE.into(), insert.as_str().into()])
            .await
    });
    deployment.wait_until_rule_is_hit(&upload).await?;
    deployment.network.block_links(&links);
    deployment.set_store_faults(&[]).await?;
    let select = format!("SELECT 1 FROM entry WHERE value = {value}");
    wait_until("the owner has committed the write", TIMEOUT, || async {
        Ok(owner_client
            .execute(TENANT, select.as_str())
            .await?
            .rows
            .pop())
    })
    .await?;
    // Replies leave in commit order.
    owner_client
        .execute(TENANT, "INSERT INTO entry VALUES (NULL)")
        .await?;
    Ok(HeldWrite {
        owner,
        router,
        links,
        response,
    })
}

impl HeldWrite {
    async fn lose_reply(
        self,
        scenario: &Scenario,
    ) -> Result<Result<Vec<StatementResult>, HranaError>> {
        scenario.deployment.network.reset_blocked_connections();
        scenario.deployment.network.unblock_links(&self.links);
        Ok(self.response.await?)
    }
}

fn require_possible_commit(result: &Result<Vec<StatementResult>, HranaError>) -> Result<()> {
    ensure!(
        result
            .as_ref()
            .err()
            .is_none_or(HranaError::is_outcome_unknown),
        "the committed write returned {result:?}"
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_does_not_run_in_a_later_tenant_of_the_same_name() -> Result<()> {
    let mut scenario = Scenario::start(build_options(SERVER_COUNT, "4"), CREATE_TABLE).await?;
    scenario.open_tenant().await?;
    let list_all_senders = |_| {
        (0..SERVER_COUNT)
            .map(Endpoint::Server)
            .chain([Endpoint::Store])
            .collect()
    };
    let write = start_held_write(&scenario, 1, list_all_senders).await?;
    let (deployment, router) = (
        &scenario.deployment,
        &scenario.deployment.servers[write.router],
    );
    router.freeze()?;
    ensure!(!write.response.is_finished(), "the reply was not held");
    deployment.kill_server(write.owner).await?;
    let survivor = (0..SERVER_COUNT)
        .find(|index| ![write.owner, write.router].contains(index))
        .unwrap();
    let (admin, client) = (
        deployment.servers[survivor].admin(),
        deployment.build_client(survivor),
    );
    admin.delete_tenant(TENANT).await?;
    admin.create_tenant(TENANT).await?;
    client.execute(TENANT, CREATE_TABLE).await?;
    router.thaw()?;

    let result = write.lose_reply(&scenario).await?;
    audit::compare_rows(
        &client.execute(TENANT, "SELECT * FROM entry").await?.rows,
        &[],
    )?;
    require_possible_commit(&result)?;
    scenario.deployment.directory.disable_cleanup(false);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_reply_keeps_the_epoch_and_open_transactions() -> Result<()> {
    // The cluster crate's `short_faults.rs` has the default takeover timeout, in virtual time.
    let mut scenario =
        Scenario::start(build_stable_options(SERVER_COUNT, "4"), CREATE_TABLE).await?;
    scenario.open_tenant().await?;
    scenario.wait_for_group().await?;
    let epoch = scenario.get_status().await?.epoch;
    let write = start_held_write(&scenario, 1, |owner| vec![Endpoint::Server(owner)]).await?;
    let client = scenario.deployment.build_client(write.owner);
    let mut stream = client.open_stream(TENANT);
    let count = "SELECT count(*) FROM entry WHERE value = 1";
    stream.execute_each(&["BEGIN".into(), count.into()]).await?;
    write.lose_reply(&scenario).await??;
    audit::compare_rows(
        &client.execute(TENANT, count).await?.rows,
        &[vec![1.into()]],
    )?;
    stream.execute("COMMIT").await?;
    let status = scenario.get_status().await?;
    ensure!(status.epoch == epoch, "epoch {epoch} became {status:?}");
    scenario.deployment.directory.disable_cleanup(false);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn deletion_that_reports_a_definite_error_has_not_happened() -> Result<()> {
    let mut scenario = Scenario::start(build_options(1, "4"), CREATE_TABLE).await?;
    let (admin, client) = (
        scenario.deployment.servers[0].admin(),
        scenario.build_client(),
    );
    for (index, key_part) in ["/manifest", "/log/"].into_iter().enumerate() {
        let tenant = format!("deleted-{index}");
        admin.create_tenant(&tenant).await?;
        client.execute(&tenant, CREATE_TABLE).await?;
        // The first rule fails the step after the seal. The second stores the seal and loses the reply,
        // and the reads that would reveal its outcome fail.
        let kind = [FaultKind::AccessDenied, FaultKind::LoseReply][index];
        let rule = build_fault_point(kind, "PUT", &format!("/{tenant}{key_part}"));
        let failed_reads =
            build_fault_point(FaultKind::AccessDenied, "GET", &format!("/{tenant}/log/"));
        scenario
            .set_store_faults(&[rule.clone(), failed_reads][..=index])
            .await?;
        let result = admin.delete_tenant(&tenant).await;
        scenario.deployment.wait_until_rule_is_hit(&rule).await?;
        scenario.set_store_faults(&[]).await?;
        let write_result = client
            .execute(&tenant, "INSERT INTO entry VALUES (1)")
            .await;
        let is_deleted = write_result
            .as_ref()
            .is_err_and(|error| error.get_code().as_deref() == Some("TENANT_NOT_FOUND"));
        let is_consistent = match &result {
            Ok(()) => is_deleted,
            Err(error)
                if error
                    .downcast_ref()
                    .is_some_and(HranaError::is_outcome_unknown) =>
            {
                is_deleted || write_result.is_ok()
            }
            Err(_) => write_result.is_ok(),
        };
        ensure!(
            is_consistent,
            "the deletion returned {result:?}, and the next write {write_result:?}"
        );
    }
    scenario.deployment.directory.disable_cleanup(false);
    Ok(())
}
