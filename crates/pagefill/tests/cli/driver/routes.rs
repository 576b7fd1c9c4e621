//! Direct calls to a tenant's owner, and hedges to its other servers.

use pagefill_client::{Client, Config, Connection};
use pagefill_testkit::{allocate_address, build_http_client, wait_until};

use super::fault_proxy::Proxy;
use super::{Service, TENANT, list_values, query_value};
use crate::fixture::TIMEOUT;

const INSERT: &str = "INSERT INTO t (value) SELECT coalesce(max(value), 0) + 1 FROM t";

fn format_tenant_url(server_url: &str) -> String {
    format!("{server_url}/t/{TENANT}/")
}

async fn wait_for_preferred_url(connection: &mut Connection, expected_url: &str) {
    let connection = tokio::sync::Mutex::new(connection);
    let check_url = || async {
        let mut connection = connection.lock().await;
        list_values(&mut connection).await;
        Ok((connection.get_preferred_url() == expected_url).then_some(()))
    };
    (wait_until("the client calls the owner", TIMEOUT, check_url).await).unwrap();
}

#[tokio::test]
async fn client_of_one_seed_calls_the_owner_and_outlives_both() {
    let service = Service::start(4, &[]).await;
    let [owner, standby, witness] = service.wait_for_group().await;
    let config = Config::new(&format_tenant_url(&witness.url())).unwrap();
    let mut connection = Client::new().connect(&config);
    wait_for_preferred_url(&mut connection, &format_tenant_url(&owner.url())).await;
    owner.freeze().unwrap();
    connection.execute(INSERT, ()).await.unwrap();
    assert_eq!(
        connection.get_preferred_url(),
        format_tenant_url(&standby.url())
    );
    witness.kill().unwrap();
    owner.thaw().unwrap();
    connection.execute(INSERT, ()).await.unwrap();
    assert_eq!(list_values(&mut connection).await, [1, 2]);
}

#[tokio::test]
async fn first_write_of_a_new_client_passes_a_silent_seed_and_is_applied_once() {
    let service = Service::start(3, &[]).await;
    let [owner, standby, _] = service.wait_for_group().await;
    let config = service.create_config(TENANT);
    let mut connections = std::iter::repeat_with(|| Client::new().connect(&config));
    let is_silent = |connection: &Connection| {
        connection
            .get_preferred_url()
            .starts_with(&format!("{}/", standby.url()))
    };
    let mut connection = connections.find(is_silent).unwrap();
    standby.freeze().unwrap();
    connection.execute(INSERT, ()).await.unwrap();
    standby.thaw().unwrap();
    // The first copy is still in the socket of that server, which finishes its requests before it exits.
    standby.terminate().await.unwrap();
    assert_eq!(list_values(&mut connection).await, [1]);
    assert!(connection.get_preferred_url().starts_with(&owner.url()));
}

#[tokio::test]
async fn client_stays_with_its_seed_if_members_are_unreachable_or_not_allowed() {
    let unreachable_url = format!("http://{}", allocate_address());
    let other_cluster = Service::start(1, &[]).await;
    let foreign_url = other_cluster.cluster.servers[0].url();
    for advertised_url in [unreachable_url, foreign_url] {
        let service = Service::start(1, &["--advertise-url", &advertised_url]).await;
        let mut connection = service.connect();
        for _ in 0..20 {
            connection.execute(INSERT, ()).await.unwrap();
            assert!(
                !connection
                    .get_preferred_url()
                    .starts_with(&format!("{advertised_url}/"))
            );
        }
        assert_eq!(list_values(&mut connection).await.len(), 20);
    }
    assert_eq!(list_values(&mut other_cluster.connect()).await, [0; 0]);

    let service = Service::start(3, &[]).await;
    let [_, _, witness] = service.wait_for_group().await;
    let config = Config::new(&format_tenant_url(&witness.url())).unwrap();
    let mut connection = Client::new().connect(&config.with_seeds_only());
    for _ in 0..20 {
        connection.execute(INSERT, ()).await.unwrap();
    }
    assert_eq!(
        connection.get_preferred_url(),
        format_tenant_url(&witness.url())
    );
}

#[tokio::test]
async fn route_is_sent_only_while_the_copy_of_the_client_is_stale() {
    let service = Service::start(1, &[]).await;
    let url = format!(
        "{}v3/pipeline",
        format_tenant_url(&service.cluster.servers[0].url())
    );
    let send_request = async |tag: Option<&str>| {
        let request = build_http_client(TIMEOUT)
            .post(&url)
            .body(r#"{"requests": []}"#);
        let request = tag.into_iter().fold(request, |request, tag| {
            request.header("x-pagefill-route", tag)
        });
        let response = request.send().await.unwrap();
        let route = response.headers().get("x-pagefill-route");
        (
            response.status().as_u16(),
            route.map(|route| route.to_str().unwrap().to_owned()),
        )
    };
    let route = send_request(Some("none")).await.1.unwrap();
    assert!(
        url.starts_with(route.rsplit('=').next().unwrap()),
        "{route}"
    );
    assert_eq!(send_request(route.split(' ').next()).await, (200, None));
    assert_eq!(send_request(None).await, (200, None));
    assert_eq!(send_request(Some("1.1.1")).await, (421, None));
}

#[tokio::test]
async fn slow_statement_on_a_server_that_answers_pings_is_sent_once() {
    let service = Service::start(1, &[]).await;
    let server_url = service.cluster.servers[0].url();
    let proxies = [
        Proxy::start(server_url.clone()).await,
        Proxy::start(server_url).await,
    ];
    let urls = proxies.each_ref().map(|proxy| proxy.get_url(TENANT));
    let mut connection = Client::new().connect(&Config::new(&urls.join(",")).unwrap());
    // The proxies answer pings on the client's own thread, so a busy machine delays both alike.
    let sql =
        "WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 3000000)
               SELECT count(*) FROM series";
    assert_eq!(query_value::<i64>(&mut connection, sql).await, 3_000_000);
    assert_eq!(proxies.iter().map(Proxy::count_requests).sum::<usize>(), 1);
}
