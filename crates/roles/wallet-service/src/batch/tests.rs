use super::{amounts::coins_in, sheet::read_rows};

/// Each row's key, payee and amount, or the refusal.
fn read(bytes: impl AsRef<[u8]>) -> Result<Vec<(String, String, u64)>, String> {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("rows.csv");
    std::fs::write(&file, bytes).unwrap();
    std::fs::create_dir(folder.path().join("rows.csv.journal")).unwrap();
    std::fs::write(folder.path().join("rows.csv.journal/old-1.0.request"), "{}").unwrap();
    let rows = read_rows(&file, Ok).map_err(|error| format!("{error:#}"))?;
    Ok(rows.into_iter().map(|it| (it.key, it.order.to, it.order.amount)).collect())
}

#[test]
fn a_file_means_the_same_however_it_was_saved() {
    let expected =
        vec![("101".into(), "x".into(), 25_000), ("INV-2".into(), "y".into(), 150_000_000)];
    for text in [
        "id,address,coins\n00101,x,0.00025\nINV-2,y,1.5\n",
        "\u{feff}ID,Address,COINS\r\n101,x,2.5E-04\nINV-2,y,1.50\r\n",
        "id;address;coins\r101;x;0,00025\r;;\rINV-2;y;1,5",
        "id\taddress\tcoins\n101\tx\t2,5e-4\n\n\nINV-2\ty\t1.5\n\t\t\n",
        ",,,\nnote, coins ,id,address\n\"a, b\nc\",\"0.00025\", 101 ,x\u{a0}\n,1.5,INV-2,y,,\n,,,\n",
    ] {
        assert_eq!(read(text).as_ref(), Ok(&expected), "{text:?}");
    }
}

#[test]
fn every_bad_line_is_named() {
    let rows = [
        ("a,x,1", ""),
        ("", ""),
        ("b,x,ten", "\"ten\" is not a number"),
        ("a,x,2", "line 2 has the same id"),
        ("7,x,1", ""),
        ("007,x,1", "line 6 has the same id"),
        (",x,1", "an id takes"),
        ("c,x,1,5", "it has more cells"),
        ("d,x,\"1,500\"", "1,500 may mean thousands"),
        ("e,x", "\"\" is not a number"),
        ("1234567890123450,x,1", "a spreadsheet may have rounded"),
        ("1.23457E+15,x,1", "a spreadsheet may have rewritten"),
        ("02-Jan,x,1", "a spreadsheet may have rewritten"),
        ("1/2/2027,x,1", "a spreadsheet may have rewritten"),
        ("old-1,x,1", "pay-csv has sent it"),
    ];
    let text = format!("id,address,coins\r\n{}", rows.map(|it| it.0).join("\r\n"));
    let refusal = read(text).unwrap_err();
    let faults = Vec::from_iter((2..).zip(rows).filter(|(_, row)| !row.1.is_empty()));
    for (line, (_, fault)) in &faults {
        assert!(refusal.contains(&format!("line {line}: {fault}")), "{line}: {refusal}");
    }
    assert_eq!(refusal.lines().count(), 1 + faults.len());
}

#[test]
fn a_file_that_could_be_misread_is_refused_with_its_cause() {
    let too_long = String::from_iter((0..=100_000).map(|it| format!("r{it},x,1\n")));
    for (bytes, cause) in [
        (&b""[..], "no rows"),
        (b"id,address,coins\n,,\n", "no rows"),
        (b"id,address,coins,Coins\na,x,0.01,0.5", "two columns named coins"),
        (b"id,address,coins,memo\na,x,2,500,", "needs quotes"),
        (b"id,address,amount\na,x,1", "no column named coins"),
        (b"id,address,coins,note\na,x,1,\"open\nb,y,2,\n", "close its quotes"),
        (b"\xff\xfei\0d\0", "CSV UTF-8"),
        (format!("id,address,coins\n{too_long}").as_bytes(), "over 100000 rows"),
    ] {
        assert!(read(bytes).unwrap_err().contains(cause), "{cause}");
    }
}

#[test]
fn an_amount_is_exact_or_refused() {
    let units = |cell, delimiter| coins_in(cell, delimiter).ok().map(|it| it.to_sat());
    assert_eq!(units("1E-08", b','), Some(1));
    assert_eq!(units("1.2345678912E+02", b','), Some(12_345_678_912));
    assert_eq!(units("1.500", b','), Some(150_000_000));
    assert_eq!(units("0,125", b';'), Some(12_500_000));
    for cell in ["1.500", "1,500", "1,000.5", "1 000", "-1", "1E-09", "1E400", "$5", "5%", "all"] {
        assert_eq!(units(cell, b';'), None, "{cell}");
    }
}

#[test]
fn an_id_that_is_a_date_in_any_language_is_refused() {
    let with_id = |id| read(format!("id;address;coins\n{id};x;1"));
    let dates = "2027-01-05,05.01.2027,6-1-2027,2027-1-7,1-2,10-2027,01. Feb,Okt 27,03-janv,04-ene";
    for id in dates.split(',') {
        assert!(with_id(id).unwrap_err().contains("a spreadsheet"), "{id}");
    }
    for id in ["INV-8", "2027-001", "2027-45", "D2027-01-05", "1-2-3-4", "march-order-7"] {
        assert!(with_id(id).is_ok(), "{id}");
    }
}

#[test]
fn an_id_that_a_spreadsheet_takes_for_a_time_or_a_number_is_refused() {
    let with_id = |id| read(format!("id;address;coins\n{id};x;1"));
    let ids = "2027-01-05 10:30|2027/01/05 10:30:00|2027-01-06T10:30:15Z|1042:1|9 pm|12E3|(77)|-007|$101|101-|5%|true|１０２|٣٤|=1+1";
    for id in ids.split('|') {
        assert!(with_id(id).is_err_and(|it| it.contains("a spreadsheet")), "{id}");
    }
    for id in [
        "12e3f",
        "e123",
        "order:7",
        "t:7",
        "#77",
        "7_1",
        "-NxK",
        "12345678-1234-1234-1234-1234567890e2",
    ] {
        assert!(with_id(id).is_ok(), "{id}");
    }
}

#[test]
fn a_file_of_results_is_not_paid() {
    let header = "line,id,address,coins,state,request,withdrawals,txids,reason";
    assert!(read(format!("{header}\n2,a,x,1,stopped,,,,")).unwrap_err().contains("results"));
    assert!(read("id,address,coins\n'-NxK,x,1").unwrap_err().contains("a spreadsheet"));
}

#[test]
fn a_quote_takes_in_no_row_that_leaves_out_its_last_cells() {
    let with = |rows| read(format!("id,address,coins,name,memo\n{rows}"));
    for rows in ["a,x,1,\"Ann\nb,y,2,Bo\nc,z,3\n", "a,x,1,\"Ann\nb,y,2,Bo\"\nc,z,3\n"] {
        assert!(with(rows).unwrap_err().contains("close its quotes"), "{rows}");
    }
    assert_eq!(with("a,x,1,\"Ann\n1 High St, Leeds, UK\"\nb,y,2\n").unwrap().len(), 2);
}

/// The number of rows, where only x, y and z are payees.
fn count(text: &str) -> Result<usize, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    let rows = read_rows(file.path(), |order| {
        anyhow::ensure!(["x", "y", "z"].contains(&&*order.to), "that is no address");
        Ok(order)
    });
    rows.map(|it| it.len()).map_err(|error| format!("{error:#}"))
}

#[test]
fn a_quote_that_a_later_row_closes_joins_no_rows() {
    let texts = [
        "id,name,address,coins\na,\"Ann,x,1\nb,\"Bo\",y,2\n",
        "id,name,address,coins\na,\"Ann,x,1\nb,Bo\",y,2\n",
        "id,name,address,coins\na,\"Ann,mistyped,1\nb,\"Bo\",y,2\n",
        "name,id,address,coins\n\"Ann,a,x,1\n\"Bo\",b,y,2\n",
        "id,address,coins,name,memo\na,x,1,\"Ann\nb,y,\"2\",Bo\n",
        "id,address,coins,name,memo,reference\na,x,1,\"Ann\n\"b\",\"y\",2\n",
        "id,address,coins,name\na,x,1,\"Ann\nb,mistyped,2\n",
        "id,address,coins,\"name\na,x,1,\"Ann\"\nb,y,2,Bo\n",
    ];
    let is_refused = |text: &&str| count(text).is_err_and(|it| it.contains("close its quotes"));
    assert_eq!(Vec::from_iter(texts.into_iter().filter(|it| !is_refused(it))), [""; 0]);
}

#[test]
fn a_cell_of_several_lines_that_is_quoted_rightly_is_read() {
    for cell in [
        "12 Main St\nSpringfield, IL, 62704",
        "Flat 2\n3, High St, Headingley, Leeds, UK\n",
        " \"\"Rose Cottage\"\"\r\n\nLeeds ",
    ] {
        for text in [
            format!("id,address,coins,name,postal\na,x,1,\"Ann\" ,\"{cell}\"\nb,y,2,Bo,\"{cell}\""),
            format!("\u{feff}\"postal\naddress\",id,address,coins\n\n\"{cell}\",a,x,1\n,b,y,2\n"),
        ] {
            assert_eq!(count(&text), Ok(2), "{text}");
        }
    }
}
