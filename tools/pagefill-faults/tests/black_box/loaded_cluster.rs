//! One tenant under recorded load through every server, for tests that choose their own faults.

use std::sync::Arc;

use anyhow::Result;
use fastrand::Rng;
use pagefill_faults::{
    deployment::Deployment, maintenance::Durability, report::Report, schema, workload::Recorder,
};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::scenario::*;

const ROW_COUNT: i64 = 1000;

pub struct LoadedCluster {
    pub deployment: Deployment,
    pub recorder: Arc<Recorder>,
    clients: JoinSet<()>,
    stop: CancellationToken,
}

impl LoadedCluster {
    pub async fn start(server_count: usize, durability: Durability) -> Result<Self> {
        let mut deployment = Deployment::create(&build_options(server_count, "100")).await?;
        deployment.directory.disable_cleanup(true);
        println!("files are in {}", deployment.directory.path().display());
        let path = deployment.build_path("initial.db");
        schema::create_database(&path, "", ROW_COUNT)?;
        deployment.location.import_tenant(TENANT, &path).await?;
        deployment.start_stopped_servers().await?;
        let recorder = Recorder::new(TENANT, ROW_COUNT, &deployment.list_endpoints());
        durability.set_initial_level(&recorder).await?;
        let (mut clients, stop) = (JoinSet::new(), CancellationToken::new());
        recorder.spawn_clients(&mut clients, &mut Rng::with_seed(1), 0, &stop);
        recorder.wait_until_available(&[]).await?;
        Ok(Self {
            deployment,
            recorder,
            clients,
            stop,
        })
    }

    /// Ends the store's faults, restarts stopped servers, and waits until every server answers.
    pub async fn recover(&mut self) -> Result<()> {
        self.deployment.set_store_faults(&[]).await?;
        self.deployment.start_stopped_servers().await?;
        self.recorder.wait_until_available(&[]).await
    }

    /// Recovers, checks the history, and prints the longest gaps between acknowledgements.
    pub async fn finish(mut self) -> Result<()> {
        self.recover().await?;
        self.stop.cancel();
        self.clients.join_all().await;
        let (mut report, history) = (Report::default(), self.recorder.collect_history(0).await?);
        report.count_operations(&history);
        println!("{:?}", report.maxima);
        report.judge_history(TENANT, &history, self.deployment.directory.path())?;
        report.require_success()?;
        self.deployment.check_logs()?;
        self.deployment.directory.disable_cleanup(false);
        Ok(())
    }
}
