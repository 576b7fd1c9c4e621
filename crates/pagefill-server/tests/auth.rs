//! Key files and tokens.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use jsonwebtoken::{EncodingKey, Header, get_current_timestamp};
use pagefill_server::{Authenticator, Claims, KeyFile, Permission, RootKey};
use pagefill_sql::Access;

fn create_tenant_claims(permission: Option<Permission>) -> Claims {
    Claims {
        tenant: Some("acme".to_owned()),
        tenant_permission: permission,
        ..Claims::default()
    }
}

fn authorize(
    authenticator: &Authenticator,
    token: &str,
    tenant: &str,
) -> Result<Access, &'static str> {
    authenticator
        .authorize_tenant(Some(token), &tenant.parse().unwrap())
        .map(|grant| grant.access)
        .map_err(|error| error.code)
}

#[test]
fn tenant_token_grants_its_permission_on_its_tenant_only() {
    let key = RootKey::from_secret(b"key");
    let authenticator = Authenticator::new(&key);
    for (permission, expected) in [
        (None, Access::ReadWrite),
        (Some(Permission::ReadWrite), Access::ReadWrite),
        (Some(Permission::ReadOnly), Access::ReadOnly),
    ] {
        let token = key.sign_token(&create_tenant_claims(permission)).unwrap();
        assert_eq!(authorize(&authenticator, &token, "acme"), Ok(expected));
        assert_eq!(authorize(&authenticator, &token, "Acme"), Err("FORBIDDEN"));
        assert!(
            authenticator
                .authorize_admin(Some(&token), Permission::ReadOnly)
                .is_err()
        );
    }
}

#[test]
fn admin_token_grants_its_permission_and_no_sql() {
    let key = RootKey::from_secret(b"key");
    let authenticator = Authenticator::new(&key);
    for (permission, can_write) in [(Permission::ReadOnly, false), (Permission::ReadWrite, true)] {
        let token = key
            .sign_token(&Claims {
                admin_permission: Some(permission),
                ..Claims::default()
            })
            .unwrap();
        assert!(
            authenticator
                .authorize_admin(Some(&token), Permission::ReadOnly)
                .is_ok()
        );
        assert_eq!(
            authenticator
                .authorize_admin(Some(&token), Permission::ReadWrite)
                .is_ok(),
            can_write
        );
        assert_eq!(authorize(&authenticator, &token, "acme"), Err("FORBIDDEN"));
    }
}

#[test]
fn token_without_the_cluster_signature_is_rejected() {
    let key = RootKey::from_secret(b"key");
    let authenticator = Authenticator::new(&key);
    let claims = create_tenant_claims(None);
    let encode = |json: &str| BASE64_URL_SAFE_NO_PAD.encode(json);
    let read_only_token = key
        .sign_token(&create_tenant_claims(Some(Permission::ReadOnly)))
        .unwrap();
    let [header, _, signature] = read_only_token
        .split('.')
        .collect::<Vec<_>>()
        .try_into()
        .unwrap();
    for token in [
        String::new(),
        RootKey::from_secret(b"other key")
            .sign_token(&claims)
            .unwrap(),
        jsonwebtoken::encode(
            &Header::default(),
            &claims,
            &EncodingKey::from_secret(b"key").unwrap(),
        )
        .unwrap(),
        format!(
            "{}.{}.",
            encode(r#"{"alg":"none"}"#),
            encode(r#"{"id":"acme"}"#)
        ),
        format!(
            "{header}.{}.{signature}",
            encode(r#"{"id":"acme","a":"rw"}"#)
        ),
    ] {
        assert_eq!(
            authorize(&authenticator, &token, "acme"),
            Err("AUTH_JWT_INVALID"),
            "{token}"
        );
    }
}

#[test]
fn cached_token_expires() {
    let key = RootKey::from_secret(b"key");
    let authenticator = Authenticator::new(&key);
    let expiry = get_current_timestamp() + 2;
    let token = key
        .sign_token(&Claims {
            expiry_unix_seconds: Some(expiry),
            ..create_tenant_claims(None)
        })
        .unwrap();
    assert!(authorize(&authenticator, &token, "acme").is_ok() || get_current_timestamp() >= expiry);
    while get_current_timestamp() < expiry {
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
    assert_eq!(
        authorize(&authenticator, &token, "acme"),
        Err("AUTH_JWT_EXPIRED")
    );
}

#[test]
fn key_file_is_private_never_overwritten_and_tolerates_windows_editors() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("cluster.key");
    let file = KeyFile::new(&path);
    let list_ids = || {
        Vec::from_iter(
            file.read_keys()
                .unwrap()
                .iter()
                .map(|key| key.derive_cluster_key().id),
        )
    };
    file.create().unwrap();
    assert_eq!(
        fs::metadata(&path).unwrap().permissions().mode() & 0o777,
        0o600
    );
    let expected = list_ids();
    assert!(file.create().is_err());

    let secret = fs::read_to_string(&path).unwrap().trim().to_owned();
    for text in [secret.clone(), format!("\u{feff}{secret}\r\n\r\n")] {
        fs::write(&path, text).unwrap();
        assert_eq!(list_ids(), expected);
    }
    fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
    file.add_key().unwrap();
    let ids = list_ids();
    assert_eq!(ids[1..], expected);
    file.retire_old_keys().unwrap();
    assert_eq!(list_ids(), ids[..1]);
    assert_eq!(
        fs::metadata(&path).unwrap().permissions().mode() & 0o777,
        0o640
    );

    for text in [
        String::new(),
        secret[..20].to_owned(),
        format!("{secret}\n{secret} # old"),
    ] {
        fs::write(&path, text).unwrap();
        let message = format!("{:#}", file.read_keys().err().unwrap());
        assert!(message.contains("each of at least 32") && !message.contains(&secret[..20]));
    }
}
