//! The settings and the client of Azure Blob Storage.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use hyper::{Request, Response};
use object_store::ObjectStoreExt;
use object_store::azure::{AzureAuthorizer, AzureConfigKey as Key, MicrosoftAzure, MicrosoftAzureBuilder};
use object_store::client::HttpRequestBody;
use object_store::path::Path;
use url::Url;

use super::renewal::Renewal;
use super::{
    PARALLEL_DELETES, RETRIES, RawRequests, Signing, is_on, is_plain_http, keeps_deleted_objects, locate, parse_option,
    successful,
};
use crate::files;
use crate::store::backend::Answer;
use crate::store::http::Connector;

pub struct Settings {
    builder: MicrosoftAzureBuilder,
    account: String,
    container_url: Url,
}

pub struct Client {
    pub(super) objects: MicrosoftAzure,
    raw: RawRequests,
    account: String,
    container_url: Url,
    is_signed: bool,
}

impl Settings {
    pub fn read(url: &Url, container: &str) -> Answer<Self> {
        let mut builder = MicrosoftAzureBuilder::from_env().with_container_name(container).with_retry(RETRIES);
        for (index, (option, value)) in url.query_pairs().enumerate() {
            builder = builder.with_config(parse_option(index, &option)?, value);
        }
        if [Key::UseEmulator, Key::UseFabricEndpoint].iter().any(|key| is_on(builder.get_config_value(key))) {
            return Err("give an emulator's or Fabric's address in AZURE_STORAGE_ENDPOINT instead".into());
        }
        let account = builder.get_config_value(&Key::AccountName);
        let account = account.ok_or("it names no storage account. Add ?azure_storage_account_name=NAME")?;
        let endpoint = builder.get_config_value(&Key::Endpoint);
        if is_plain_http(endpoint.as_deref())? {
            builder = builder.with_allow_http(true);
        }
        let endpoint = endpoint.unwrap_or_else(|| format!("https://{account}.blob.core.windows.net"));
        let container_url = Url::parse(&format!("{}/{container}", endpoint.trim_end_matches('/')));
        let container_url = container_url.map_err(|error| format!("its endpoint is no URL: {error}"))?;
        Ok(Self { builder, account, container_url })
    }

    pub fn build(&self, signing: &Arc<Signing>) -> Answer<Client> {
        let get = |key| self.builder.get_config_value(&key);
        let builder = self.builder.clone().with_http_connector(Connector::new(signing));
        let keys = Renewal::wrap(builder.clone().build()?.credentials().clone(), signing);
        Ok(Client {
            objects: builder.with_credentials(keys).build()?,
            raw: RawRequests::new(signing, |key| get(Key::Client(key))),
            account: self.account.clone(),
            container_url: self.container_url.clone(),
            is_signed: !is_on(get(Key::SkipSignature)),
        })
    }
}

impl Client {
    /// Each blob takes a request of its own, since a batch needs the permission to change the container.
    pub async fn delete_all(&self, paths: Vec<Path>) -> Answer<()> {
        let deletions = stream::iter(paths).map(|path| self.delete(path)).buffer_unordered(PARALLEL_DELETES);
        deletions.fold(Ok(()), |outcome: Answer<()>, next| async { outcome.and(next.map(drop)) }).await
    }

    /// A blob that is not there counts as deleted.
    async fn delete(&self, path: Path) -> Answer<Response<Bytes>> {
        let mut request = Request::delete(locate(&self.container_url, &path, &[])?).body(HttpRequestBody::empty())?;
        if self.is_signed {
            let credential = self.objects.credentials().get_credential().await?;
            AzureAuthorizer::new(&credential, &self.account).try_authorize(&mut request)?;
        }
        let response = self.raw.send(request).await?;
        if String::from_utf8_lossy(response.body()).contains("<Code>BlobNotFound</Code>") {
            return Ok(response);
        }
        successful(response, "delete a blob")
    }

    /// Puts and deletes an empty blob. The answers say whether it is kept, and reading the account's settings would take a
    /// wider role.
    pub(super) async fn check_deletion(&self, prefix: &Path) -> Answer<()> {
        let path = prefix.clone().join(format!("deletion-check-{:016x}", files::random()));
        let put = self.objects.put(&path, "".into()).await?;
        let deleted = self.delete(path).await?;
        let remedy = format!(
            "use a storage account of its own, and run `az storage account blob-service-properties update \
             --account-name {} --enable-delete-retention false --enable-versioning false`",
            self.account
        );
        if put.version.is_some() {
            return Err(keeps_deleted_objects("versioning", &remedy));
        }
        if deleted.headers().get("x-ms-delete-type-permanent").is_some_and(|permanent| permanent == "false") {
            return Err(keeps_deleted_objects("soft delete", &remedy));
        }
        Ok(())
    }
}
