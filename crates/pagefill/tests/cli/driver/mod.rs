//! `pagefill-client` against real servers.

mod failover;
mod fault_proxy;
mod faults;
mod replay;
mod routes;
mod schema_changes;
mod security;
mod statements;
mod transactions;

use pagefill_client::{Client, Config, Connection, FromValue};
use pagefill_testkit::{Cluster, Server, wait_until};

use self::fault_proxy::Proxy;
use crate::fixture::Fixture;

pub const TENANT: &str = "acme";
const SCHEMA: &str = "CREATE TABLE t (id INTEGER PRIMARY KEY, value UNIQUE)";

pub struct Service {
    pub cluster: Cluster,
    client: Client,
    pub fixture: Fixture,
}

impl Service {
    /// Starts servers that have [`TENANT`].
    pub async fn start(server_count: usize, serve_arguments: &[&str]) -> Self {
        let fixture = Fixture::new().await;
        let service = Self {
            cluster: fixture.start_cluster(server_count, serve_arguments).await,
            client: Client::new(),
            fixture,
        };
        service.create_tenant(TENANT).await;
        service
    }

    /// Creates a tenant with [`SCHEMA`], and returns a connection to it.
    async fn create_tenant(&self, tenant: &str) -> Connection {
        let admin = self.cluster.servers[0].admin();
        admin.create_tenant(tenant).await.unwrap();
        let mut connection = self.client.connect(&self.create_config(tenant));
        connection.execute(SCHEMA, ()).await.unwrap();
        connection
    }

    /// Returns the owner, the standby and the witness of [`TENANT`], once it has all three.
    pub async fn wait_for_group(&self) -> [&Server; 3] {
        let servers = &self.cluster.servers;
        let find_group = || async {
            let status = servers[0].admin().get_tenant(TENANT).await?;
            let node_ids = [status.owner, status.standby, status.witness]
                .into_iter()
                .flatten();
            let group =
                node_ids.filter_map(|id| Some(&servers[self.cluster.find_server_index(&id)?]));
            Ok(Vec::from_iter(group).try_into().ok())
        };
        (wait_until(
            "the tenant has a group",
            crate::fixture::TIMEOUT,
            find_group,
        )
        .await)
            .unwrap()
    }

    fn create_config(&self, tenant: &str) -> Config {
        let servers = self.cluster.servers.iter();
        let urls: Vec<_> = (servers.map(|server| format!("{}/t/{tenant}", server.url()))).collect();
        Config::new(&urls.join(",")).unwrap()
    }

    fn connect(&self) -> Connection {
        self.client.connect(&self.create_config(TENANT))
    }

    async fn connect_through_proxy(&self, tenant: &str) -> (Proxy, Connection) {
        let proxy = Proxy::start(self.cluster.servers[0].url()).await;
        let connection = self.client.connect(&proxy.create_config(tenant));
        (proxy, connection)
    }
}

async fn query_value<T: FromValue>(connection: &mut Connection, sql: &str) -> T {
    let result = connection.execute(sql, ()).await.unwrap();
    result.rows[0].get(0).unwrap()
}

async fn list_values(connection: &mut Connection) -> Vec<i64> {
    let result = connection.execute("SELECT value FROM t ORDER BY 1", ());
    let rows = result.await.unwrap().rows;
    rows.iter().map(|row| row.get(0).unwrap()).collect()
}

/// Runs `sql`, also if it must wait for an abandoned transaction to expire.
async fn execute_with_retries(connection: &mut Connection, sql: &str) {
    let execute = async {
        while let Err(error) = connection.execute(sql, ()).await {
            assert!(error.is_retryable(), "{error}");
            assert!(!connection.is_in_transaction(), "{error}");
        }
    };
    let result = tokio::time::timeout(crate::fixture::TIMEOUT, execute).await;
    result.unwrap();
}
