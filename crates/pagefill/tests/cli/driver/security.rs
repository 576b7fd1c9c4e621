//! Tokens and TLS.

use pagefill_client::{Client, Config, ErrorKind};
use pagefill_testkit::{Process, allocate_address, wait_until};

use crate::fixture::{Fixture, TIMEOUT, build_command, expect_success};

#[tokio::test]
async fn driver_verifies_the_certificate_and_sends_its_token() {
    let fixture = Fixture::new().await;
    let run_command = async |arguments: &str| {
        let mut command = build_command(&arguments.split(' ').collect::<Vec<_>>());
        command.current_dir(&fixture.directory);
        expect_success(command).await
    };
    let create_identity = || rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let (identity, other_identity) = (create_identity(), create_identity());
    std::fs::write(fixture.get_path("tls.crt"), identity.cert.pem()).unwrap();
    std::fs::write(
        fixture.get_path("tls.key"),
        identity.signing_key.serialize_pem(),
    )
    .unwrap();
    run_command("keygen key").await;
    let address = allocate_address();
    let arguments = format!(
        "--listen {address} --peer-listen {} --data-dir data --node-id only --key-file key \
         --tls-cert tls.crt --tls-key tls.key",
        allocate_address()
    );
    let mut command =
        fixture.build_store_command("serve", &arguments.split(' ').collect::<Vec<_>>());
    let _server = Process::spawn(&mut command, &fixture.get_path("server.log")).unwrap();

    let client = Client::with_root_certificates(identity.cert.pem().as_bytes()).unwrap();
    let config = Config::new(&format!("https://{address}/t/acme")).unwrap();
    let run_query = async |client: &Client, token: &str| {
        let config = config.clone().with_token(token)?;
        client.connect(&config).execute("SELECT 1", ()).await
    };
    let token = run_command("token --key-file key acme").await;
    let check_ready = || async {
        let error = run_query(&client, &token).await.unwrap_err();
        Ok((error.kind() == ErrorKind::TenantNotFound).then_some(()))
    };
    (wait_until("the server answers", TIMEOUT, check_ready).await).unwrap();
    let url = format!("https://{address}");
    run_command(&format!(
        "create acme --url {url} --key-file key --tls-ca tls.crt"
    ))
    .await;

    run_query(&client, &token).await.unwrap();
    let admin_token = run_command("token --key-file key --admin").await;
    std::fs::write(fixture.get_path("1.sql"), "CREATE TABLE t (a)").unwrap();
    let options = format!("--url {url},{url} --tls-ca tls.crt");
    run_command(&format!("migrate . {options} --token {admin_token}")).await;
    for credentials in ["--key-file key".to_owned(), format!("--token {token}")] {
        let output = run_command(&format!("shell acme .tables {options} {credentials}")).await;
        assert_eq!(output, "_pagefill_migrations\nt\n");
    }
    let other_token = run_command("token --key-file key other").await;
    for token in ["", "invalid", &other_token] {
        let error = run_query(&client, token).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::Unauthorized, "{error}");
    }
    let other_client = Client::with_root_certificates(other_identity.cert.pem().as_bytes());
    for client in [other_client.unwrap(), Client::new()] {
        let error = run_query(&client, &token).await.unwrap_err();
        assert_eq!((error.code(), error.is_retryable()), ("TLS_FAILED", false));
    }
}
