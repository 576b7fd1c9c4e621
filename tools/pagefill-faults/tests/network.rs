//! The proxies block exactly the named direction of the named server.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use pagefill_faults::network::{Endpoint::Server, Network, get_source_ip};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpSocket},
    time::timeout,
};

#[tokio::test]
async fn one_way_partition_holds_bytes_until_it_ends() -> Result<()> {
    let (network, listener) = (
        Arc::<Network>::default(),
        TcpListener::bind("127.0.0.1:0").await?,
    );
    let proxy = network
        .start_proxy(Server(1), listener.local_addr()?)
        .await?;
    let socket = TcpSocket::new_v4()?;
    socket.bind((get_source_ip(0), 0).into())?;
    let mut client = socket.connect(proxy.address).await?;
    let (mut server, _) = listener.accept().await?;

    let links = [(Server(0), Server(1)), (Server(1), Server(2))];
    network.block_links(&links);
    client.write_u8(1).await?;
    server.write_u8(2).await?;
    assert_eq!(client.read_u8().await?, 2);
    assert!(
        timeout(Duration::from_millis(300), server.read_u8())
            .await
            .is_err()
    );
    network.unblock_links(&links);
    assert_eq!(server.read_u8().await?, 1);
    Ok(())
}
