//! `pagefill store` without the other commands.

use clap::Parser;

#[derive(Parser)]
struct Cli {
    #[command(flatten)]
    args: pagefill_s3sim::StoreArgs,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    pagefill_s3sim::run(Cli::parse().args).await
}
