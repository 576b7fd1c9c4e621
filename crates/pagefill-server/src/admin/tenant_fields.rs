//! The settings of a tenant, as requests spell them.

use bytesize::ByteSize;
use pagefill_format::{
    CpuQuota, Durability, StandbyCachePercent, StatementTimeout, TenantName, Txid,
};
use pagefill_storage::InitialSettings;
use serde::{Deserialize, Deserializer, de::Error};
use serde_json::Value;
use utoipa::ToSchema;

use super::openapi::NumberOrText;

/// The body of both PUT and PATCH, so that a new tenant takes every setting.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct TenantFields {
    /// `bucket` or `replicated`. A new tenant has `bucket`, or the level of its seed.
    #[schema(value_type = Option<String>)]
    pub durability: Option<Durability>,
    /// Bytes, a size such as `1.5GiB`, or null for no quota.
    #[serde(default, deserialize_with = "deserialize_size_quota")]
    #[schema(value_type = Option<NumberOrText>)]
    pub size_quota: Option<Option<u64>>,
    /// From 0 to 100, or null for the default.
    #[serde(default, deserialize_with = "deserialize_standby_cache_percent")]
    #[schema(value_type = Option<NumberOrText>)]
    pub standby_cache_percent: Option<StandbyCachePercent>,
    /// Cores, or null for no quota.
    #[serde(default, deserialize_with = "deserialize_cpu_quota")]
    #[schema(value_type = Option<NumberOrText>)]
    pub cpu_quota: Option<Option<CpuQuota>>,
    /// A duration such as `90s`, or null for the server's.
    #[serde(default, deserialize_with = "deserialize_statement_timeout")]
    #[schema(value_type = Option<String>)]
    pub statement_timeout: Option<Option<StatementTimeout>>,
    /// Only for PUT.
    pub seed: Option<Seed>,
}

impl TenantFields {
    pub fn to_initial_settings(&self) -> InitialSettings {
        InitialSettings {
            durability: self.durability,
            size_quota_bytes: self.size_quota.flatten(),
            cpu_quota: self.cpu_quota.flatten(),
            statement_timeout: self.statement_timeout.flatten(),
            standby_cache_percent: self.standby_cache_percent.unwrap_or_default(),
        }
    }
}

/// The tenant to fork. `type` and `name` are the spelling of Turso's API.
#[derive(Deserialize, ToSchema)]
#[serde(
    deny_unknown_fields,
    expecting = r#"an object such as {"tenant": "NAME"}"#
)]
pub(super) struct Seed {
    #[serde(rename = "type")]
    _kind: Option<SeedKind>,
    #[serde(alias = "name")]
    #[schema(value_type = String)]
    pub tenant: TenantName,
    #[schema(value_type = Option<u64>)]
    pub txid: Option<Txid>,
    #[schema(value_type = Option<NumberOrText>)]
    pub timestamp: Option<Value>,
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum SeedKind {
    Database,
}

/// Accepts a number of bytes, a size such as `"1.5 GiB"`, or `null` or `"none"` for no quota.
fn deserialize_size_quota<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Option<u64>>, D::Error> {
    let value = Value::deserialize(deserializer)?;
    let size_quota_bytes = match &value {
        Value::Null => return Ok(Some(None)),
        Value::String(text) if text.trim().eq_ignore_ascii_case("none") => return Ok(Some(None)),
        Value::String(text) => text.trim().parse().ok().map(|size: ByteSize| size.as_u64()),
        value => value.as_u64(),
    };
    size_quota_bytes.map(|bytes| Some(Some(bytes))).ok_or_else(|| {
        D::Error::custom(format!(
            "invalid size quota {value}: expected a number of bytes, a size such as 500MB or 1.5GiB, or none"
        ))
    })
}

/// Accepts a number, a text such as `"25%"`, or `null` for the default.
fn deserialize_standby_cache_percent<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<StandbyCachePercent>, D::Error> {
    let percent = match Value::deserialize(deserializer)? {
        Value::Null => Ok(StandbyCachePercent::DEFAULT),
        Value::String(text) => text.parse(),
        Value::Number(number) => number.as_f64().unwrap_or(f64::NAN).to_string().parse(),
        value => value.to_string().parse(),
    };
    percent.map(Some).map_err(D::Error::custom)
}

/// Accepts a number of cores, a text such as `"500m"`, or `null` or `"none"` for no quota.
fn deserialize_cpu_quota<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Option<CpuQuota>>, D::Error> {
    let quota = match Value::deserialize(deserializer)? {
        Value::Null => return Ok(Some(None)),
        Value::String(text) if text.trim().eq_ignore_ascii_case("none") => return Ok(Some(None)),
        Value::String(text) => text.parse(),
        value => value.to_string().parse(),
    };
    Ok(Some(Some(quota.map_err(D::Error::custom)?)))
}

/// Accepts a text such as `"90s"`, or `null` or `"default"` for the server's `--statement-timeout`.
fn deserialize_statement_timeout<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Option<StatementTimeout>>, D::Error> {
    let timeout = match Value::deserialize(deserializer)? {
        Value::Null => return Ok(Some(None)),
        Value::String(text) if text.trim().eq_ignore_ascii_case("default") => {
            return Ok(Some(None));
        }
        Value::String(text) => text.parse(),
        value => value.to_string().parse(),
    };
    Ok(Some(Some(timeout.map_err(D::Error::custom)?)))
}
