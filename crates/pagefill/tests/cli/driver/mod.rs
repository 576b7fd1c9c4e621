//! `pagefill-client` against real servers.

mod failover;
mod faults;
mod proxy;
mod security;
mod statements;
mod transactions;

use pagefill_client::{Client, Config, Connection, FromValue};
use pagefill_testkit::Cluster;

use self::proxy::Proxy;
use crate::fixture::Fixture;

const TENANT: &str = "acme";
const SCHEMA: &str = "CREATE TABLE t (id INTEGER PRIMARY KEY, value UNIQUE)";

struct Service {
    cluster: Cluster,
    client: Client,
    _fixture: Fixture,
}

impl Service {
    /// Starts servers that have [`TENANT`].
    async fn start(server_count: usize, serve_arguments: &[&str]) -> Self {
        let fixture = Fixture::new().await;
        let service = Self {
            cluster: fixture.start_cluster(server_count, serve_arguments).await,
            client: Client::new(),
            _fixture: fixture,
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
