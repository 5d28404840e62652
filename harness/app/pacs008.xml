<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">
  <FIToFICstmrCdtTrf>
    <GrpHdr>
      <MsgId>M%020[1]d</MsgId>
      <CreDtTm>2030-03-14T09:26:53.589Z</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <TtlIntrBkSttlmAmt Ccy="EUR">%[2]d.00</TtlIntrBkSttlmAmt>
      <IntrBkSttlmDt>2030-03-14</IntrBkSttlmDt>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd><ClrSys><Prtry>HUB</Prtry></ClrSys></SttlmInf>
      <PmtTpInf><SvcLvl><Cd>SEPA</Cd></SvcLvl><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>
      <InstgAgt><FinInstnId><BICFI>TESTDEF0XXX</BICFI></FinInstnId></InstgAgt>
      <InstdAgt><FinInstnId><BICFI>TESTDEH0XXX</BICFI></FinInstnId></InstdAgt>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId>
        <InstrId>I%020[1]d</InstrId>
        <EndToEndId>%[1]d</EndToEndId>
        <TxId>T%020[1]d</TxId>
        <UETR>%08[5]x-5a1c-4e07-9b32-%012[5]x</UETR>
      </PmtId>
      <IntrBkSttlmAmt Ccy="EUR">%[2]d.00</IntrBkSttlmAmt>
      <AccptncDtTm>2030-03-14T09:26:53.238Z</AccptncDtTm>
      <ChrgBr>SLEV</ChrgBr>
      <UltmtDbtr>
        <Nm>Example Harbour Supplies and Chandlery, Northern Purchasing Office</Nm>
        <Id><OrgId><LEI>000000EXAMPLE0000042</LEI></OrgId></Id>
      </UltmtDbtr>
      <Dbtr>
        <Nm>Example Harbour Supplies and Chandlery GmbH</Nm>
        <PstlAdr>
          <StrtNm>Beispielstrasse</StrtNm><BldgNb>14</BldgNb><PstCd>20457</PstCd><TwnNm>Hamburg</TwnNm><Ctry>DE</Ctry>
        </PstlAdr>
        <Id><OrgId><Othr><Id>CUSTOMER-%010[5]d</Id></Othr></OrgId></Id>
      </Dbtr>
      <DbtrAcct><Id><IBAN>%[3]s</IBAN></Id></DbtrAcct>
      <DbtrAgt><FinInstnId><BICFI>TESTDEF0XXX</BICFI></FinInstnId></DbtrAgt>
      <CdtrAgt><FinInstnId><BICFI>TESTDEM0XXX</BICFI></FinInstnId></CdtrAgt>
      <Cdtr>
        <Nm>Example Inland Freight Forwarding &amp; Storage AG</Nm>
        <PstlAdr>
          <StrtNm>Musterweg</StrtNm><BldgNb>207</BldgNb><PstCd>47119</PstCd><TwnNm>Duisburg</TwnNm><Ctry>DE</Ctry>
        </PstlAdr>
      </Cdtr>
      <CdtrAcct><Id><IBAN>%[4]s</IBAN></Id></CdtrAcct>
      <UltmtCdtr>
        <Nm>Example Inland Freight Forwarding &amp; Storage, Barge Services Division</Nm>
        <Id><OrgId><Othr><Id>SUPPLIER-%010[5]d</Id><SchmeNm><Cd>CUST</Cd></SchmeNm></Othr></OrgId></Id>
      </UltmtCdtr>
      <Purp><Cd>SUPP</Cd></Purp>
      <RmtInf>
        <Ustrd>Invoice %010[5]d for the carriage of two containers by barge, with handling and storage</Ustrd>
      </RmtInf>
    </CdtTrfTxInf>
  </FIToFICstmrCdtTrf>
</Document>
