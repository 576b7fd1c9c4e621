//! The share of a server's CPU that one tenant may use.

use std::{fmt, str::FromStr, time::Duration};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

const MAX_MILLICORES: u32 = 1_000_000;

/// In thousandths of a core, from 1 to 1,000,000. In JSON it is a number of cores.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CpuQuota(u32);

#[derive(Debug, thiserror::Error)]
#[error(
    "invalid CPU quota {0:?}: expected a number of cores from 0.001 to 1000, such as 0.5 or 500m, or none"
)]
pub struct InvalidCpuQuota(String);

impl CpuQuota {
    fn from_millicores(millicores: f64) -> Option<Self> {
        let is_valid = (1.0..=f64::from(MAX_MILLICORES)).contains(&millicores);
        is_valid.then(|| Self(millicores.round() as u32))
    }

    pub fn get_core_count(self) -> f64 {
        f64::from(self.0) / 1000.0
    }

    /// Returns the time in which a tenant earns `cpu_time`.
    pub fn compute_interval(self, cpu_time: Duration) -> Duration {
        cpu_time * 1000 / self.0
    }
}

impl FromStr for CpuQuota {
    type Err = InvalidCpuQuota;

    /// Accepts cores, or thousandths with the suffix `m` as in Kubernetes.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (number, factor) =
            (text.trim().strip_suffix('m')).map_or((text.trim(), 1000.0), |number| (number, 1.0));
        (number.parse::<f64>().ok())
            .and_then(|number| Self::from_millicores(number * factor))
            .ok_or_else(|| InvalidCpuQuota(text.to_owned()))
    }
}

impl fmt::Display for CpuQuota {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let unit = if self.0 == 1000 { "core" } else { "cores" };
        write!(formatter, "{} {unit}", self.get_core_count())
    }
}

impl Serialize for CpuQuota {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => self.get_core_count().serialize(serializer),
            false => self.0.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for CpuQuota {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let millicores = match deserializer.is_human_readable() {
            true => 1000.0 * f64::deserialize(deserializer)?,
            false => u32::deserialize(deserializer)?.into(),
        };
        Self::from_millicores(millicores)
            .ok_or_else(|| D::Error::custom(InvalidCpuQuota(format!("{millicores}m"))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quota_is_given_in_cores_or_thousandths() {
        for (text, expected) in [("0.5", 500), (" 250m ", 250), ("2", 2000), ("0.001", 1)] {
            assert_eq!(text.parse::<CpuQuota>().unwrap(), CpuQuota(expected));
        }
        for text in ["0", "-1", "0.0004", "1001", "NaN", "inf", "", "m", "50%"] {
            assert!(text.parse::<CpuQuota>().is_err(), "{text}");
        }
    }
}
