#include "base/table_reader.h"

#include <gmock/gmock.h>

namespace wavelength {
namespace {

using testing::HasSubstr;

// Returns the parsed rows as text, or the error message.
std::string DescribeTable(std::string_view text) {
  const std::vector<TableColumn> columns{{"time_s"}, {"size"}, {"note", false}};
  std::string rows;
  const Status status = ReadTable(text, columns, [&](const TableRow& row) -> Status {
    WL_ASSIGN_OR_RETURN(const double time, row.GetNumber("time_s"));
    WL_ASSIGN_OR_RETURN(const int64_t size, row.GetInteger("size"));
    rows += fmt::format("[{} {} {}]", time, size, row.GetText("note"));
    return {};
  });
  return status ? rows : status.error().message;
}

TEST(TableReaderTest, ReadsSavedFormsIdentically) {
  for (const char* text : {
           "time_s,size,note\n0.5,1234,a\n2,7\n",
           "\xEF\xBB\xBFtime_s,size,note\r\n0.5,1234,a\r\n2,7,",
           "time_s,size,note\r0.5,1234,a\r2,7\r",
           "Report;;\n\nTime (s);SIZE;Note\n0,500;1.234;a\n;;\n2;7;\n",
           "note\tother\tsize\ttime_s\n a \tx\t1234.0\t5e-1\n# comment\n\t\t+7\t2\n",
           "\"time_s\", \"size\",note,\n\"0.5\",\"1,234\",a,\ntime_s,size,note\n2,7,,\n",
       }) {
    EXPECT_EQ(DescribeTable(text), "[0.5 1234 a][2 7 ]") << text;
  }
}

TEST(TableReaderTest, NamesLineColumnAndValue) {
  EXPECT_EQ(DescribeTable("time_s,size,note\n1,2,\"a\nb\"\n\n2,big\n"),
            R"(line 5, column "size": "big" is not an integer)");
  EXPECT_THAT(DescribeTable("time_s,size\nnan,1\n"), HasSubstr("not a number"));
  EXPECT_THAT(DescribeTable("time_s,size\n1,1.234\n"), HasSubstr("not an integer"));
}

TEST(TableReaderTest, RefusesAmbiguousInput) {
  EXPECT_THAT(DescribeTable("time_s\tsize\n1,234\t1\n"), HasSubstr("may mean 1234 or 1.234"));
  EXPECT_THAT(DescribeTable("time_s;size\n1;2.000\n"), HasSubstr("may mean 2 or 2000"));
  EXPECT_THAT(DescribeTable("time_s,size\n0,5,100\n"), HasSubstr("line 2: 3 cells"));
  EXPECT_THAT(DescribeTable("time_s,size,Size\n"), HasSubstr("\"size\" twice"));
}

TEST(TableReaderTest, RefusesMalformedTables) {
  EXPECT_THAT(DescribeTable(""), HasSubstr("no header line with the columns time_s, size"));
  EXPECT_THAT(DescribeTable("title\ntime_s,sise\n"),
              HasSubstr("line 2: the header has no column size"));
  EXPECT_THAT(DescribeTable("time_s,size\n1,\"2\n3,4\n"), HasSubstr("line 2: a quoted cell"));
  EXPECT_THAT(DescribeTable(std::string_view("t\0i\0", 4)), HasSubstr("UTF-16"));
}

}  // namespace
}  // namespace wavelength
