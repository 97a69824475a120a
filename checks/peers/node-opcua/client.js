// client.js URL TOKEN NODE: writes 11 with node-opcua's defaults, and then 12 over an encrypted channel.
const { DataType, AttributeIds, MessageSecurityMode, OPCUAClient, SecurityPolicy } = require("node-opcua-client");

const [url, password, name] = process.argv.slice(2);
const nodeId = `ns=2;s=${name}`;

async function write(options, value) {
  const client = OPCUAClient.create(options);
  await client.connect(url);
  const session = await client.createSession({ type: 1, userName: "scada", password });
  const status = await session.write({
    nodeId,
    attributeId: AttributeIds.Value,
    value: { value: { dataType: DataType.Double, value } },
  });
  const read = await session.read({ nodeId, attributeId: AttributeIds.Value });
  console.log(`result: ${status.name} ${read.value.value}`);
  await session.close();
  await client.disconnect();
}

async function main() {
  await write({}, 11);
  await write({ securityMode: MessageSecurityMode.SignAndEncrypt, securityPolicy: SecurityPolicy.Basic256Sha256 }, 12);
}

main().then(
  () => process.exit(0),
  (error) => {
    console.error(error);
    process.exit(1);
  },
);
