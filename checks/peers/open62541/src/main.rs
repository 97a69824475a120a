//! `open62541-client URL TOKEN NODE CERTIFICATE KEY URI`: subscribes to a point and reads it without
//! pause, over a channel that it renews every 1.5 s. It runs until it is killed, or a read fails.

use std::error::Error;
use std::time::Duration;
use std::{env, fs};

use open62541::{Certificate, ClientBuilder, DataType, PrivateKey, ua};

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = env::args().skip(1).collect();
    let [url, token, node, certificate, key, uri] = &arguments[..] else {
        return Err("see the top of main.rs for the arguments".into());
    };
    let certificate = Certificate::from_bytes(&fs::read(certificate)?);
    let user = ua::UserIdentityToken::UserName(ua::UserNameIdentityToken::new("scada", token));
    let client =
        ClientBuilder::default_encryption(&certificate, &PrivateKey::from_bytes(&fs::read(key)?))?
            .client_description(
                ua::ApplicationDescription::init()
                    .with_application_type(ua::ApplicationType::CLIENT)
                    .with_application_uri(uri),
            )
            .accept_all()
            .security_mode(ua::MessageSecurityMode::SIGNANDENCRYPT)
            .secure_channel_life_time(Duration::from_secs(2))
            .user_identity_token(&user)
            .connect(url)?
            .into_async();
    let node = ua::NodeId::string(2, node);
    let subscription = client.create_subscription().await?;
    let mut changes = subscription.create_monitored_item(&node).await?;
    tokio::spawn(async move {
        while changes.next().await.is_some() {
            println!("changed");
        }
    });
    loop {
        client.read_value(&node).await?.value().ok_or("a read brought no value")?;
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}
