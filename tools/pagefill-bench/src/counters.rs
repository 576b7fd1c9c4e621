//! The counters in servers' metrics, summed over the servers.

use std::collections::BTreeMap;

use anyhow::Result;
use futures::future::try_join_all;

use crate::operations::Servers;

/// Values by series: the metric's name followed by its labels.
#[derive(Clone, Default)]
pub struct Counters(BTreeMap<String, f64>);

impl Counters {
    pub async fn fetch_counters(servers: &Servers) -> Result<Self> {
        let fetch_text = async |index| {
            let server = servers.filter_by_index(|other| other == index);
            server.select_admin().get_metrics().await
        };
        let texts = try_join_all((0..servers.clients.len()).map(fetch_text)).await?;
        let mut counters = Self::default();
        for line in texts.iter().flat_map(|text| text.lines()) {
            if let Some((series, value)) = line.rsplit_once(' ')
                && let Ok(value) = value.parse::<f64>()
            {
                *counters.0.entry(series.to_owned()).or_default() += value;
            }
        }
        Ok(counters)
    }

    /// Returns the increase since `earlier` of the series of `metric` whose labels contain `label`.
    pub fn compute_increase(&self, earlier: &Self, metric: &str, label: &str) -> f64 {
        (self.0.iter())
            .filter(|(series, _)| series.starts_with(metric) && series.contains(label))
            .map(|(series, value)| value - earlier.0.get(series).unwrap_or(&0.0))
            .sum()
    }
}
