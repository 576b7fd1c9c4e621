//! Runs the variable `SCRIPT` with `execute_batch`, and prints whether that succeeded.

use std::env;

use libsql::Builder;

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let builder = Builder::new_remote(env::var("DATABASE_URL")?, String::new());
    let connection = builder.build().await?.connect()?;
    let result = connection.execute_batch(&env::var("SCRIPT")?).await;
    println!("{}", result.is_ok());
    Ok(())
}
